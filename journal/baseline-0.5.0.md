**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# Release 0.5.0 against earlier versions

The current build is commit `f331903`. Each pair of builds ran in turn on one otherwise idle 32-core AMD EPYC virtual machine, without AVX-512.
Each cell is the median of three runs, with their range. Times are in milliseconds, from a window's close to a screen or from a quote to its
acknowledgement (ack). A run has only 15 windows, so its p99 is close to its worst window. No tuning used this seed.

## Release 0.4.0

This is commit `03a102c`. All roles, the feed and 200 screens share the machine, with TLS and fat tails. `market` has three views, and its
rows show the slowest, `emerging`. The floor is `bench_floor`: the path's crossings and its sync, with no other work.

| Job | Build | Groups p50 | Groups p99 | Whole p50 | Whole p99 | Ack p50 | Ack p99 | Gateways' cores | All cores | MB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `desk` | 0.4.0 | 27.4 (25.5-28.1) | 43.4 (40.6-48.4) | 40 (38-46) | 59 (57-62) | 3.4 | 9.6 (8.7-10.5) | 1.04 (0.96-1.04) | 2.4 | 1,165 (1,147-1,170) |
| | Current | 8.6 (7.8-8.8) | 11.2 (10.4-11.4) | 42 (41-42) | 47 (46-50) | 3.9 (3.8-4.0) | 6.7 (6.6-6.9) | 0.58 (0.51-0.61) | 1.9 (1.8-2.0) | 1,168 (1,043-1,179) |
| | Floor | 3.8 (3.6-4.0) | 5.1 (5.0-6.6) | | | 1.1 (1.0-1.4) | 1.6 (1.5-2.0) | | | |
| `market` | 0.4.0 | 123 (110-126) | 141 (123-150) | 125 (113-132) | 143 (124-152) | 4.3 (4.1-4.5) | 19 (17-25) | 1.66 (1.48-1.72) | 4.5 (4.1-4.5) | 2,672 (2,624-2,703) |
| | Current | 33 (31-34) | 43 (39-49) | 117 (112-120) | 130 (125-131) | 4.5 (4.5-4.7) | 11 (10-11) | 0.82 (0.75-0.85) | 3.8 (3.6-4.2) | 2,874 (2,840-2,896) |
| `stress` | 0.4.0 | 64 (60-66) | 84 (84-85) | 185 (161-188) | 264 (228-312) | 5.8 (5.3-5.9) | 20 (15-26) | 2.39 (2.17-2.48) | 7.1 (6.5-7.3) | 5,101 (5,044-5,120) |
| | Current | 15.5 (14.9-16.1) | 23.2 (20.4-24.5) | 227 (209-234) | 328 (316-331) | 6.1 (5.9-6.3) | 14 (14-16) | 1.21 (1.15-1.25) | 6.3 (6.1-6.4) | 5,427 (5,379-5,484) |
| | Floor | 4.9 | 6.9 (6.6-7.3) | | | 1.9 (1.6-2.0) | 2.5 (2.0-3.8) | | | |
| `crash` | 0.4.0 | 222 (218-228) | 804 (759-848) | 765 (627-789) | 2,396 (2,310-2,713) | 6.0 (5.7-6.0) | 92 (90-118) | 2.58 (2.43-2.60) | 17.1 (15.7-17.1) | 6,380 (6,310-6,918) |
| | Current | 77 (74-83) | 486 (468-545) | 758 (739-802) | 2,292 (2,174-2,332) | 6.8 (6.8-6.9) | 45 (39-50) | 1.46 (1.44-1.46) | 14.8 (14.8-15.2) | 6,745 (6,688-6,939) |

| `market`'s other views | Build | Groups, p50 | Groups, p99 | Whole, p50 |
|---|---|--:|--:|--:|
| `default` | 0.4.0 | 60 (57-62) | 92 (86-99) | 84 (79-90) |
| | Current | 16 (14-16) | 26 (24-27) | 65 (64-67) |
| `robust-neutral` | 0.4.0 | 39 (38-40) | 72 (69-76) | 72 (66-78) |
| | Current | 17 (17-18) | 24 (23-41) | 91 (88-94) |

Most of the gain is in choosing the groups. These are the medians of each leg:

| Job | Build | To the seal | Choosing | To the log | To a screen | To the median screen |
|---|---|--:|--:|--:|--:|--:|
| `desk` | 0.4.0 | 0.7 | 16.3 | 1.2 | 4.8 | 4.3 |
| | Current | 0.6 | 4.1 | 0.3 | 2.2 | 1.2 |
| `stress` | 0.4.0 | 1.0 | 44.0 | 3.1 | 8.4 | 6.9 |
| | Current | 1.0 | 8.3 | 1.3 | 3.9 | 1.1 |
| `crash` | 0.4.0 | 1.1 | 134 | 20 | 47 | 12 |
| | Current | 1.2 | 57 | 4.6 | 12 | 1.9 |

| `replay` of `stress` | Seconds | Processor seconds | Peak MB |
|---|--:|--:|--:|
| 0.4.0 | 4.8 (4.3-5.4) | 28 (25-30) | 1,378 (1,374-1,378) |
| Current | 4.5 (4.3-4.7) | 28 (26-30) | 1,385 (1,382-1,387) |

| One log, offered 40 M quotes a second | Taken, M/s | Leader, ns a quote | Follower, ns a quote |
|---|--:|--:|--:|
| 0.4.0 | 20.0 (19.9-22.3) | 216 (202-220) | 107 (96-108) |
| Current | 27.3 (26.7-27.8) | 124 (123-125) | 42 |

**What is worse.** Whole results are 23% later at `stress` (24% at p99), and 27% later in `market`'s `robust-neutral` view.
The median acknowledgement takes 0.2 to 0.8 ms longer. The nodes take 6 to 8% more memory from `market` up, though the crash's ranges overlap.
In the crash, a planted group was shown 22 times in each run, against 0.4.0's 26 to 28. None counts as missed, because what was left of it
outranked no listed group. The cause was not examined.

**What is no better.** In a crash, whole results still take 2.3 s at p99, and some windows hear no searcher. `replay` is within 0.4.0's range.
Each build's overloaded log held an election in one of its three runs.

**Answers.** Both builds gave the same digests in every job, view and run, and for the replayed file. No two screens disagreed, and a replay of
each log gave the live digests of the last two windows. Nothing was late, skipped or missing. In each build's first run, two windows of each view
were compared with a far longer search. The largest group always matched its size. The ten groups held this share of its members, in the worst view:

| | `desk` | `market` | `stress` | `crash` |
|---|--:|--:|--:|--:|
| 0.4.0 | 99.8% | 98.7% | 99.1% | 99.1% |
| Current | 99.8% | 99.8% | 99.2% | 99.7% |

## The baseline

This is the first complete version, `e691801`. `desk` runs on the default cluster of `comove up`, without TLS or fat tails, so its figures
are not those above. The log has TLS, 40,000 instruments and 8 lines. The larger jobs were not run.

| `desk` | Groups, p50 | Groups, p99 | Whole, p50 | Whole, p99 | Ack p50 | Ack p99 | Cores | MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Baseline | 51 (49-52) | 60 (56-62) | the same | the same | 3.5 (3.4-3.5) | 7.5 (7.3-7.6) | 2.9 | 744 (743-748) |
| Current | 6.9 (6.8-7.2) | 10.2 (9.4-10.3) | 41 (41-42) | 46 | 3.6 | 5.6 (5.5-5.8) | 1.8 (1.7-1.8) | 1,070 (992-1,072) |

| One log: offered, M/s | Build | Taken, M/s | Leader, ns a quote | Follower, ns a quote | Ack p99 at the worst line | Peak MB |
|---|---|--:|--:|--:|--:|--:|
| 2 | Baseline | 2.0 | 586 (580-589) | 285 (255-308) | 139 (55-253) | 120 (120-124) |
| 2 | Current | 2.0 | 336 (333-338) | 146 (145-147) | 8.2 (8.2-8.6) | 193 (189-195) |
| 20 | Baseline | 3.6 (3.5-4.3) | 284 (246-290) | 92 (76-94) | Seconds behind | 136 |
| 40 | Current | 30.1 (28.5-30.4) | 117 (114-120) | 39 (39-41) | Seconds behind | 282 (271-288) |

`replay` of one `desk` file, with 10 million quotes and fat tails, took 1.24 s (1.10-1.28) against the baseline's 2.04 (1.95-2.06), with the same digests.

**What is worse.** The nodes take 44% more memory at `desk`, and a gateway 61% more at 2 million quotes a second.

**Answers.** Each live run agreed with a replay of its own log, showed every planted group, and had nothing late, skipped or missing.
The two builds' live digests differ; each was fed by its own generator. Overloaded, the baseline's producers gave up waiting for their last receipts.

## Method

Build each commit with `cmake --preset release`. Run the current `bench/` with each `BINARY` in turn, three times. Each build plans its own
cluster and makes its own quotes, except for the file that is replayed against the baseline.

```sh
ulimit -n "$(ulimit -Hn)"
seed="--seed 905171"

# Against 0.4.0. The second and third runs had --quality 0.
python3 bench/path --layout 1x32 --jobs desk market stress crash --builds b=BINARY --no-floor \
  --seconds 15 $seed --quality 2 --digests 2 --plans DIR    # DIR keeps each view's report
python3 bench/end_to_end/versions.py b BINARY $seed --gen='--tails 4' --jobs replay-stress
python3 bench/path --layout 1x32 --jobs desk stress --builds --seconds 7    # the floor
python3 bench/rate --binary BINARY --generator BINARY --rate 40 --lines 8 --seconds 5 $seed

# Against the baseline, which was offered 20 in place of 40.
python3 bench/end_to_end/versions.py b BINARY $seed --seconds 15 --jobs desk --quality 0
python3 bench/end_to_end/versions.py b BINARY --generator CURRENT $seed --gen='--tails 4' --jobs replay-desk
python3 bench/rate --binary BINARY --generator BINARY --profile stress --instruments 40000 \
  --rate 2 40 --lines 8 --seconds 6 $seed
```

[The comparison for 0.4.0](figures/baseline.md) explains the columns that `versions.py` prints. Its live jobs had another layout and more screens,
so its figures cannot be set beside these.
