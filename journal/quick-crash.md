# A quicker crash, and the other hard moments

This follows [catching-up](catching-up.md). Times are in milliseconds, from an otherwise idle 32-core AMD EPYC (Zen 3) virtual machine, with the default cluster of `comove up`,
`stress`, `--tails 4`, seed 9152 and 200 screens. A run has 14 windows, so its p99 is the entry. **Each row of the first table is one run.** All gave the same digests.

## The problem

A crash's whole results took 2.3 s, though the arithmetic is about 4 s of processor time, or 0.5 s on eight threads. A profile of all processes by one clock showed where the rest went:

- With one stripe, one thread of the judge hashed 800 million pairs.
- The 100 MB of flips were received into a buffer that doubled, and then parsed and copied, always in fresh pages of 4 KiB. Page faults were most of the relays' and searchers' loops.
- The correlators' own costs, which [quicker-pairs](quicker-pairs.md) has.
- Part of the groups' 750 ms was the benchmark's: each screen takes over 2 ms to inflate that result, and two threads played all 200. `comove screens` now takes a thread for 12 connections.

## Each change alone

| | Chosen: entry, next | Whole: entry | Acknowledged, p99 |
|---|--:|--:|--:|
| The finer cells only | 278, 132 | 1,702 | 77 |
| With all of the next four | 275, 56 | 930 | 69 |
| Without sharing a stripe's rows among the crew | 237, 49 | 1,595 | 61 |
| Without huge pages for large blocks | 255, 118 | 1,185 | 63 |
| Without niceness | 237, 59 | 992 | 196 |
| Without the crew for rings before the close | 247, 67 | 942 | 107 |
| All, with 16-bit sums in the sweep, and quotes as bits | 193, 52 | 1,028 | 28 |
| And 16 threads for a judge's front, not 8 | 171, 60 | 960 | 52 |

The crew for rings is within the noise here. We kept it, since it removes a condition.

In [three runs in turn with 0.5.0](figures/baseline.md), on a new seed and without the niceness, whole results' p99 is 0.47 of that release's, which meets the goal.
**The others were missed then:** the groups' is 0.35 for a third, the farm is heard in 88% of the versions for 90%, and acknowledgements take 77 where a calm market's took 13.

## Shedding

This was the first trial. [shedding](shedding.md) has the form that is in the product, and the cause of the elections.

With it, correlators and a judge's rear run 8 steps of niceness lower than the log, the front and the publishers. Relays and searchers run 12 lower. That is two system calls, where
[the idle class](priorities.md) needed a second shift of threads, since niceness cannot starve a thread. Its price is that other busy programs of the same session delay graphs more than before.

The same cluster on 8 of the cores, which is under half of what it needs in a crash:

| | Groups, p50 / p99 | Acknowledged, p50 / p99 | Whole, p50 | Elections |
|---|--:|--:|--:|--:|
| No niceness | 391 / 1,067 | 107 / 692 | 3,891 | 0 |
| Niceness for whole nodes. One graph was missed. | 208 / 884 | 28 / 346 | 3,872 | 1 |
| Also for the rear, with 16-bit sums and quotes as bits | 160 / 377 | 6 / 115 | 3,020 | 1 |

The first two ran at once, and shared a disk. **Both runs with niceness had an election.** We did not record whether that was in the backfill or in the crash.

## The gateways' cores

We took [the shelved](quote-cost.md) columns of bits and branchless varints, under this release's appender and with its key for retention. The followers' `Unpacker` stays,
but lanes are now woken only from 6 million quotes a second. Three gateways at `stress` fell from 2.3 cores to 1.75 in a crash. At `desk` and `market` they use the same 0.9 and 1.3 as before,
since [commits](commit-cost.md) are the cost there. **So they are not halved.** That would also take the fewer wake-ups, which cost each acknowledgement 0.7 ms.

## Against earlier versions

The builds ran in turn on a 32-core AMD EPYC virtual machine, three times each, on a seed that no tuning had used. Cells are medians, with their ranges. `desk` and `market` are of `2d32404d`,
and the others of `5eed9752`. Each build plays its own screens, and 0.6.0's player is quicker, so part of the gain with thousands of screens is the player's.

    python3 bench/end_to_end --binary BINARY --seed 7283 --profile stress --gen='--tails 4 --crash' --after 18 --seconds 14 --screen-threads 16

The calm jobs have 12 windows, from second 7 for `desk`, 8 for `market` and 18 for `stress`. `market` has 20 threads for its screens.

| Job, and screens | Build | Groups, p50 | Groups, p99 | Whole, p99 | Acknowledged, p99 | Cores | MB |
|---|---|--:|--:|--:|--:|--:|--:|
| `desk`, 200 | 0.5.0 | 27 (25-27) | 32 (32-36) | 48 (44-49) | 8.3 (8.0-8.9) | 2.3 | 1,003 |
| | 0.6.0 | 10.5 (10.0-10.6) | 14 (14-15) | 39 (39-45) | 8.4 (8.3-8.6) | 2.2 | 1,164 |
| `market`, 2,000 | 0.5.0 | 43 (43-45) | 55 (55-59) | 98 (95-103) | 12 (11-12) | 3.4 | 2,247 |
| | 0.6.0 | 17 (16-18) | 23 (23-28) | 66 (63-66) | 9.9 (8.4-15) | 3.2 | 2,313 |
| `stress`, 10,000 | 0.5.0 | 310 (277-1,201) | 624 (389-5,937) | 870 (491-6,197) | 230 (36-398) | 8.8 | 6,826 |
| | 0.6.0 | 50 (49-61) | 83 (82-252) | 277 (268-662) | 77 (25-185) | 9.3 | 7,048 |
| A crash, 200 | 0.5.0 | 265 (242-4,066) | 1,637 (1,584-4,460) | 2,508 (2,306-6,262) | 127 (127-2,427) | 17.6 | 8,279 |
| | 0.6.0 | 83 (77-85) | 258 (247-268) | 1,010 (901-1,072) | 73 (62-135) | 13.5 | 7,291 |

**The host starved two of 0.5.0's three rounds of `stress` and the crash, and one of 0.6.0's:** the virtual cores waited 140 to 320 s in all, against under 1 s in the others.
So compare those jobs with the low end of 0.5.0's ranges. Only its starved rounds had late results. The builds gave the same digests in every run, and none had an election.
0.5.0's crash had a p99 of 715 on seed 3307, where 0.6.0's was 252. We do not know whether the seed or the machine doubled it here.

The first complete version, `6915af3`, has no fat tails, so this pair ran without them, each by its own benchmark: `python3 bench/end_to_end --seconds 12 --warm-up 3 --seed 7283`.
Each run agreed with a replay of its own log. 0.6.0 is `9b7001ce`, with a few more lines of logging.

| `desk` | Groups, p50 | Groups, p99 | Whole, p99 | Acknowledged, p99 | Cores | MB |
|---|--:|--:|--:|--:|--:|--:|
| `6915af3` | 45 (40-46) | 50 (45-52) | the same | 11 (10-12) | 2.3 (1.8-2.5) | 660 |
| 0.6.0 | 11 (9.4-13) | 13 (11-16) | 37 (33-41) | 8.5 (8.1-8.7) | 2.4 (2.1-2.4) | 1,041 |

**What is worse.** `desk` takes 16% more memory than in 0.5.0, and 58% more than at first. `market` and `stress` take 3% more. A calm `stress` takes 9.1 to 9.3 cores for 8.0, in the rounds
that were not starved. Its acknowledgements had a p99 of 25 and 77 there, against 36.

## The goals

| Case | Goal | Figure | Met | What limits it |
|---|---|---|---|---|
| `desk`, p99 | A quarter of 0.5.0's | 14 for 32: 0.44 | No | Sealed at 0.6, chosen at 5.9, at a publisher at 9.3. The two commits take 3.5, and choosing 4.5 on cores that have slept. Reaching 8 needs judges ahead of the commit. |
| `market`, p99 | A quarter | 23 for 55: 0.42 | No | At a publisher at 11.6. The rest is writing to 2,000 screens, and playing them. |
| A crash's groups, p99 | A third | 258. That is 0.16 of 0.5.0's best here, and 0.36 of its earlier 715. | Not surely | The entry's sweep takes 170 to 190, with both judges on one machine. Passing on and inflating its result takes 60. |
| Its whole results, p99 | Under half | 1,010 for 2,306: 0.44 | Yes | The entry's graph is at a judge after 900. |
| Its farm | 90% of versions | 13 of 14, in all six runs | Yes | The entry's graph comes too late to be searched before the next close. |
| Its acknowledgements, p99 | Twice a calm market's | 73, against 25 and 77 here and 13 before | No | Not found. It is not the judges' sweep: at a lower priority for that, they took 55 to 59 for 59 to 66. The figure includes the first live seconds after the history. |
| Live after a minute's outage | A third of 53 s | 12.7 s, in one run on four lines. 0.5.0 was not run again. | Yes | The floor is 12 to 14 s, at the log's 16 to 19 million quotes a second. |
| 10,000 screens reconnect over TLS | 1.5 times the floor | 11.8 s for both links, with 15% of 18 s of results late | No | On the host's curve, P-384, each side takes 1.8 ms: 3 s on the publishers' 12 threads. About 34,000 dials failed, for 40,000 that were made in two such rushes. We did not trace why. |
| Connected screens meanwhile | Undisturbed | 14 / 25, and none late | Nearly | A calm `desk` without TLS has 10 / 14. On a starved host they had 23 / 674, and reconnecting took 15 s. |
| A backfill | 220 versions a second | 95 (81-99) | No | See [stretches](stretches.md). |
| Overload | Shedding, and no election | Groups in half the time. One election in three runs, for three without the reluctance. | Partly | See [shedding](shedding.md). |
| `world` | Live on 16 machines | Not live in 110 s on these 32 cores | Not tried here | Two copies of the stripes need 19 cores, and the producers and gateways about 8. |

Eight threads for a publisher's screens, not four, gave 9.3 s in one run of the reconnection, and 13 / 37 for the connected screens. That was too little to go by, and is not in the product.
Greeting the newest caller first (`experiments/newest_caller_first`) gave 11.4 s against 11.7. A resumed session repeats the key exchange, so we did not build it, and we leave the curve to the host.

    python3 bench/end_to_end/recovery.py outage --profile stress --instruments 40000 --seconds 60 --lines 4
    python3 bench/end_to_end/recovery.py reconnect --seconds 18

## What the review found

- **GCC 12 miscompiled the new kernels under the thread sanitizer.** It spilled an AVX-512 mask as one byte and loaded eight. Reading the code had not shown it, and CI did. `bits_of` now keeps the comparison and
  the widening apart. A scan of the optimised program's AVX-512 functions, and of 0.5.0's, found no such load.
- The fuzzer of batches made round trips, but gave the new decoder only random bytes to refuse. It now damages sound columns, and its 20,000 inputs reach 56 widths, the patches and the repeats.
  The fuzzer of frames now compares long columns with the library's parser.
- Columns of bits belong to format 5, which no release has written, so they need no rule of their own in an upgrade. A unit test pins their bytes. There is no folder of 0.6.0's data among the released ones yet.
- The higher thresholds left the test of busy gateways to reach the packing lanes by chance. It now forces them.
