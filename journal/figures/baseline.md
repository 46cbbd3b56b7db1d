# Against earlier versions

Each pair of builds ran in turn on one otherwise idle 32-core AMD EPYC (Zen 3) virtual machine, without AVX-512.
Each cell is the median of three runs, with their range. Times are in milliseconds from a window's close to a screen.

## Release 0.5.0

This compares `0141971` with 0.6.0. The model of EPYC was not recorded. A run has 12 windows, or 14 with a crash in the fourth, so its p99 is near its worst window.
`desk` has 200 screens, and `market` 2,000 on 20 threads.

    python3 bench/end_to_end --binary BINARY --seed 3307 --profile stress --gen='--tails 4 --crash' --after 18 --seconds 14 --screen-threads 16

| Job | Build | Groups, p50 | Groups, p99 | Whole, p50 | Whole, p99 | Acknowledged, p99 | Gateways' cores |
|---|---|--:|--:|--:|--:|--:|--:|
| `desk` | 0.5.0 | 22 (22-24) | 33 (28-35) | 31 (29-33) | 43 (41-44) | 7.7 (7.0-8.3) | 0.9 (0.9-1.0) |
| | 0.6.0 | 10 (9.5-10) | 12 (12-13) | 30 (29-30) | 36 (33-37) | 8.1 (7.7-8.2) | 0.8 (0.7-0.9) |
| `market` | 0.5.0 | 47 (46-48) | 58 (58-68) | 79 (79-82) | 97 (96-108) | 10 (10-13) | 1.4 (1.4-1.5) |
| | 0.6.0 | 17 (17-18) | 25 (24-26) | 56 (55-56) | 73 (65-74) | 8.9 (8.7-8.9) | 1.1 |
| A crash | 0.5.0 | 232 (211-237) | 715 (687-763) | 768 (734-831) | 2,120 (2,051-2,326) | 135 (132-160) | 2.5 (2.4-2.6) |
| | 0.6.0 | 77 (76-82) | 252 (241-261) | 445 (444-464) | 1,004 (967-1,004) | 77 (43-120) | 1.8 (1.8-1.9) |

Of a crash's 14 versions, 12 or 13 heard the farm, against 4 to 6. The builds gave the same digests in every job, and nothing was late, skipped or missing.
Three windows of one of 0.6.0's crashes were searched 100 times as long. Its largest group matched in each, and its groups held at least 99.5% of the members.

In single runs of `bench/end_to_end/recovery.py`, `stress` was live 9 s after 30 s without gateways, and 10,000 screens had both their TLS links again after 11 s.
A backfill of `desk` made 55 versions a second, and `world` did not go live on this one machine. That build also ran graphs and the farm at a lower priority.
[The journal](../quick-crash.md) has each change alone, and what limits each case.

## Release 0.4.0

This shows what the fixes of 0.5.0 cost. It compares commit `f4f0c13` with `03a102c`, on a market with fat tails. Each job had the whole machine, whose
model of EPYC was not recorded.

| Job | Build | Groups, p50 | Groups, p99 | Whole, p50 | Whole, p99 | Acknowledged, p99 | Cores | Memory, GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `desk` | 0.4.0 | 24 (22-24) | 30 (30-33) | 32 (30-33) | 43 (40-45) | 7.8 (7.4-8.3) | 2.1 (2.0-2.2) | 1.0 |
| | 0.5.0 | 25 (24-25) | 33 (32-41) | 34 (33-34) | 44 (43-46) | 8.2 (7.9-8.3) | 2.2 (2.1-2.2) | 1.1 (1.0-1.1) |
| `stress` | 0.4.0 | 92 (91-92) | 137 (133-140) | 252 (251-254) | 317 (315-325) | 51 (20-113) | 8.6 (8.3-8.7) | 6.8 (6.7-6.8) |
| | 0.5.0 | 93 (88-94) | 134 (126-141) | 257 (250-257) | 325 (316-328) | 38 (28-118) | 8.9 (8.6-9.0) | 6.7 (6.7-6.8) |

At `desk`, groups come about 1 ms later, and 3 ms later at the p99, and the nodes take 8% more memory. The other ranges overlap. Both builds gave the same
digests, and nothing was late, skipped or missing.

## Release 0.3.0

This compares commit `8471a6e` with `f5014e0`, on a market with fat tails. 0.3.0 sends only whole results.

| Job | Build | Groups, p50 | Groups, p99 | Whole, p50 | Whole, p99 | Acknowledged, p99 | Cores | Memory, GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `desk` | 0.3.0 | 34 (32-35) | 42 (36-42) | the same | the same | 8.9 (8.4-9.3) | 2.0 (1.9-2.0) | 0.7 |
| | 0.4.0 | 26 (24-29) | 38 (35-46) | 35 (33-38) | 49 (47-54) | 8.7 (8.6-9.2) | 2.2 (2.1-2.2) | 1.0 |
| `market` | 0.3.0 | 73 (69-75) | 87 (79-93) | the same | the same | 11 (11-12) | 2.7 (2.7-2.9) | 1.7 |
| | 0.4.0 | 65 (62-66) | 90 (87-91) | 93 (92-95) | 128 (126-128) | 15 (14-16) | 3.5 (3.4-3.6) | 2.2 (2.1-2.2) |
| `stress` | 0.3.0 | 214 (212-218) | 268 (253-274) | the same | the same | 19 (18-21) | 7.0 (6.9-7.1) | 6.0 (6.0-6.1) |
| | 0.4.0 | 98 (90-101) | 162 (133-163) | 259 (252-265) | 327 (317-346) | 36 (23-194) | 9.0 (8.6-9.2) | 6.7 (6.7-6.8) |
| A crash | 0.3.0 | 702 (645-772) | 2,276 (2,062-2,502) | the same | the same | 39 (34-71) | 14 (12-14) | 7.8 (6.9-8.1) |
| | 0.4.0 | 233 (219-267) | 708 (696-741) | 731 (499-872) | 2,104 (1,927-2,228) | 160 (119-218) | 19 (19-20) | 9.1 (8.5-9.3) |

| `replay` of `stress`, 12 M quotes | Seconds | Processor seconds | Peak memory, MB |
|---|--:|--:|--:|
| 0.3.0 | 4.4 (4.1-4.8) | 26 (26-29) | 1,363 (1,349-1,427) |
| 0.4.0 | 5.0 (4.4-6.6) | 29 (26-37) | 1,434 (1,374-1,496) |

Groups come in less than half the time at `stress`, and in a third of it through a crash. [The log](log.md) takes twice the rate.

**What is worse.** Whole results are later than 0.3.0's at `market` and `stress`, and at `desk`'s p99. The groups' p99 at `desk` and
`market` is no better. Acknowledgements are slower from `market` up, and miss their target of 20 ms at `stress`. The nodes take
11 to 36% more processor time, and 12 to 41% more memory. The median `replay` is 15% slower, though the ranges overlap.

**Answers.** Both builds gave the same digests for every window of every job. No two screens disagreed, a replay of each log gave the live digests,
and planted groups were shown whenever due. Nothing was late, skipped or missing, except one version in each of 0.3.0's crashes. Both
heard all 8 searchers in every window, except in a crash, where some windows heard none. In one window of each `desk` and `market` run,
the groups held at least 99.6% of a far longer search's members, against 0.3.0's 99.8%.

## The baseline

This compares commit `10939b5` with the first complete version, `e691801`. The baseline's generator, which has no fat tails, fed both live.

| Job | Build | Groups, p50 | Groups, p99 | Whole, p50 | Whole, p99 | Acknowledged, p99 | Cores | Memory, GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `desk` | Baseline | 53 (50-57) | 67 (61-70) | the same | the same | 8.6 (8.2-9.1) | 3.0 (2.9-3.0) | 0.7 |
| | 0.4.0 | 25 (24-29) | 33 (32-41) | 33 (32-38) | 46 (40-50) | 9.2 (8.8-10.6) | 2.1 (2.1-2.2) | 0.9 (0.9-1.0) |

`replay` of `desk`, with 10 million quotes and fat tails, took 1.13 s (1.08-1.15) against the baseline's 1.95 (1.84-1.99), with the same digests.
The baseline's `market` job did not end within the 36 s that each build was given, and its larger jobs were not run.
Each live run agreed with a replay of its own log, but the two builds' live digests differ. 0.4.0 counts about 300 quotes
a second from the baseline's generator as late, and its results say so.

## Method

```sh
ulimit -n "$(ulimit -Hn)"
compare="python3 bench/end_to_end/versions.py NAME BINARY --seed 460517 --seconds 15"
taskset -c 0-15 $compare --gen='--tails 4' --jobs desk --quality 1 &
taskset -c 16-31 $compare --gen='--tails 4' --jobs market --quality 1 --port 7700; wait
$compare --gen='--tails 4' --jobs stress crash replay-stress --quality 0
```

A live job starts the default cluster of `comove up`, with the feed and 200, 2,000 or 10,000 screens on the same machine.
That layout is not planned for the larger tiers; see [End to end](end-to-end.md) for those that are. `desk` and `market` ran side by side, and shared a disk.
The crash is `stress` with 200 screens, timed from the second in which it strikes. A run has only 15 windows, so its p99 is close to its worst
window. No tuning used this seed. To feed a later build, the baseline's generator (`--generator`) needs a copy of the cluster file without
`retention_days` and the `retention_quote` keys.

Each job prints a row of a Markdown table, which begins with the job and the build's name.

| Job | Further columns |
|---|---|
| Live | Groups, and then whole results: p50, p99 and worst. Acknowledgements: p50 and p99. Cores used. The sum of each role's peak memory, in MB. The fewest searchers heard. Results late, skipped or missing. The least share of a longer search's members. Planted groups shown. The market's seconds that were timed. A hash of their digests, which is equal if both builds made the same graphs. |
| Replay | Wall seconds, processor seconds, peak MB, and the same kind of hash |
