# The manual, the packages and the brief's layouts, checked for 0.8.0

Session 4. The tester was a model.

## The problem

The manual had 27,985 of its 28,000 words, and tests run only its first day, its links and some procedures. The broker's load took four scripts and a timetable.
The brief's layouts had last run on 64 machines, with a much earlier build.

## The manual

Its commands and samples ran on real processes, with made-up hosts as addresses of one machine. The ranges of the settings and several limits of the API were tried one past their ends, and all were as written.

| Was wrong | Now |
|---|---|
| `comove up --view unwinds,residual` lacked `--data`, and failed. | Corrected |
| The first day's table of exposure lacked two columns. | Corrected |
| The secured `curl` asked 10.0.0.1, where the manual's own plan has no publisher. | Corrected |
| Any unexplained jump in bars was said to stop the job. Across a night of minute bars it only warns. | Corrected |
| The Python sample of alerts had lines after an endless loop. | Reordered |
| The sample of DataFrames needed pyarrow without saying so. | It reads CSV. |
| `plan` was said to give two correlators and two relays. In three zones it gives three. | Corrected |

About 900 words went: glossary rows that repeated their own page, the screen's keys, which `?` shows, and rare fields, vendors' quirks and the audit trail's events, which moved to the specification.

Three of four broken links in the journal had one cause. Commit `91c4362a` restored an earlier tree, and the merge that undid it left out three entries, parts of four more and three experiments. They are back.

Not run: systemd, a real pod, a registry, a real broker or bucket, and pip's download of the dependencies, since the machine reached no index. Tests cover the chart, single sign-on and rolling upgrades.

## Outside the checkout

Each served all 1,600 results of `desk` to 200 screens over 8 s, none late:

- The Debian package, installed with its dependencies in a fresh `debootstrap` root, and run as its own user.
- The image, unpacked and run read-only as user 65532.

Python clients from the wheel and from a git URL fed that first cluster and read its results. The C++ example, built in the fresh root from `libcomove-dev`, fed it too. Nothing needed a fix.

## The brief's layouts as processes

`plan` laid `desk` out for made-up machines, and every node ran on the same 16 cores, beside the feed and 200 screens. Each row is one run.

```sh
python3 bench/end_to_end --machines 64 4 --searchers 500 --seconds 40 --seed 9101 --reference 0 --quality 2
python3 bench/end_to_end --machines 1000 1 --seconds 30 --seed 9102 --reference 0 --quality 0
```

| Layout | Nodes | Searchers | Groups: p50 / p99 / worst | Whole, p99 | Results | Searchers heard: median, least | Planted groups shown |
|---|--:|--:|--:|--:|--:|--:|--:|
| 64 × 4 | 566 | 500 | 11 / 26 / 30 | 38 | 8,000 of 8,000 | 92, 62 | 82 of 82 |
| 1,000 × 1 | 1,068 | 987 | 12 / 37 / 39 | 40 | 6,000 of 6,000 | 20, 6 | 60 of 60 |

No result was late, and a replay gave every digest again. Few searchers were heard in time, since they all shared the 12 idle cores; on 64 machines [nearly all were](firm-on-machines.md).
The benchmark then was slow to end, as it killed one node at a time, and each had to get a turn among the busy ones. It now kills all at once.

## The broker in one command

`bench/end_to_end/broker.py --share S` scales every part of the load by S, and runs the same scripts as the 15 machines did. It replays sampled digests, and the second implementation recomputes
sampled lists and exposures. That reads only a thousand symbols' quotes, so it leaves out market-neutral lists and the largest books and groups.

A quarter on 16 cores, in one run of 15 calm windows, gave 80 / 146 ms, and 445 at worst in the crash. The nodes used 7.8 cores and 11 GB. That run was stopped during its checks.

Every other benchmark is behind some figure of the manual or the journal, so none was deleted.
