# Release 0.3.0 against earlier versions

This entry times commit `902c679` ("current") against release 0.2.0 (`6915af3`) and the baseline, which is
the first complete version (`e691801`). All three got the same quotes, in turn, on one otherwise idle
32-core AMD EPYC virtual machine without AVX-512. Each cell is the median of three runs, with their range.

| Live | Baseline | 0.2.0 | Current |
|---|--:|--:|--:|
| `desk`: close to screen, p50, ms | 52 (49-52) | 43 (42-48) | **32** (32-33) |
| p99, ms | 60 (58-61) | 55 (51-73) | **41** (39-44) |
| Acknowledgement, p99, ms | 7.4 (7.2-7.6) | 11.0 (10.5-18.2) | 8.7 (8.0-9.3) |
| Cores used by the nodes | 2.9 (2.9-3.0) | 2.0 (2.0-2.4) | 2.1 (2.1-2.1) |
| Memory of the nodes, MB | 758 (752-768) | 705 (698-715) | 741 (737-743) |
| `market`: close to screen, p50, ms | 177 (174-178) | 149 (132-151) | **81** (77-83) |
| p99, ms | 212 (202-233) | 189 (182-215) | **119** (92-143) |
| Acknowledgement, p99, ms | 10.2 (9.8-11.2) | 10.8 (10.5-16.0) | 16.8 (11.5-25.0) |
| Cores used by the nodes | 3.9 (3.7-3.9) | 3.5 (3.3-3.5) | 3.0 (3.0-3.1) |
| Memory of the nodes, MB | 2,695 (2,646-2,710) | 2,471 (2,434-2,480) | 1,689 (1,660-1,714) |
| `stress`: close to screen, p50, ms | did not finish | no results | 230 (195-233) |
| p99, ms | | | 308 (233-2,668) |
| Acknowledgement, p99, ms | | | 54 (29-86) |
| Cores used by the nodes | | | 7.1 (6.7-8.6) |
| Memory of the nodes, MB | | | 5,919 (5,905-6,004) |

| Replay of a file | Baseline | 0.2.0 | Current |
|---|--:|--:|--:|
| `desk`, 10 M quotes: seconds | 1.92 (1.86-1.94) | 1.74 (1.68-2.06) | **1.29** (1.25-1.32) |
| Processor seconds | 5.2 (5.2-5.4) | 4.7 (4.5-5.2) | 5.6 (5.6-6.1) |
| Peak memory, MB | 377 (376-384) | 391 (390-396) | 361 (355-364) |
| `stress`, 12 M quotes: seconds | not run | 14.8 (14.5-15.9) | **5.0** (4.8-5.2) |
| Processor seconds | | 69 (68-73) | 29 (27-30) |
| Peak memory, MB | | 6,867 (6,866-6,869) | 1,375 (1,369-1,411) |

## What is worse

- Acknowledgements on `market` are slower at p99 than in either older version, and one run missed the
  target of 20 ms. On `desk` they are slower than the baseline's.
- On `desk` the nodes take 5% more memory than 0.2.0's, and `replay` takes a fifth more processor time.
- In the third `stress` run a result took 2.7 s, and 20,000 of the 200,000 deliveries (two versions' worth)
  were late, skipped or missing. The cause is not known. The host was short of processors in that round,
  and in the second.
- The older versions have no live `stress` figure here. The baseline's run did not finish in 150 s, and 0.2.0
  showed no result in the measured windows, which begin 15 s after its first result. Neither was given longer.

## Answers

In every run that has figures, no two screens disagreed, a replay of the log gave the live digests, and planted
groups were shown whenever due. Apart from the run above, nothing was late, skipped or missing. The versions'
replays of each file gave the same digests.

The current version and 0.2.0 heard all 8 searchers in every window; the baseline heard as few as 3. One window of
each `desk` and `market` run was compared with a far longer search. The ten groups held at least 99.7% of
its members in the current version, 99.6% in 0.2.0 and 98.7% in the baseline.

## Method

The commands are those of release 0.3.0.

```sh
ulimit -n "$(ulimit -Hn)"
compare="python3 bench/end_to_end/versions.py NAME BINARY --seed 91733 --seconds 20"
$compare --profiles desk market --warm-up 5 --quality 1
$compare --profiles stress --warm-up 15 --quality 0
```

Run each build in turn, three times. A live job starts the default cluster of `comove up`, with the feed
and 200, 2,000 or 10,000 screens on the same machine. That layout is not planned for the larger tiers; see
[End to end](figures/end-to-end.md) for those that are. A run has only 20 windows, so its p99 is close to its worst
window. No tuning used this seed.

The generators of 0.2.0 and of the current version write the same bytes, so each fed itself. The baseline's
makes another market, so it was fed through `--generator` by the current one, with two changes: that build does
not ask for the log's head, and is given the cluster file without `share_groups`.

Each job prints a row of a Markdown table, which begins with the job and the build's name.

| Job | Further columns |
|---|---|
| Live | Close to screen in ms: p50, p99 and worst. Acknowledgements in ms: p50 and p99. Cores used. The sum of each role's peak memory, in MB. The fewest searchers heard. Results late, skipped or missing. The least share of a longer search's members. Planted groups shown. |
| Replay | Wall seconds, processor seconds, peak MB, and a hash of all the digests, which is equal if both builds made the same graphs |
