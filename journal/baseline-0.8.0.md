# Release 0.8.0 against 0.7.0 and the first complete version

Session 4. The developer was a model. Times are in milliseconds from the close to the screen, as p50 / p99. With so few windows, a run's p99 is near its worst window.

## Against 0.7.0

`947a4de6` and `d147bf8d` ran in turn on an idle machine of 32 cores, three times, each with its own benchmark and seed 9521, which no tuning used.

| Load | Windows | 0.7.0 | 0.8.0 |
|---|--:|---|---|
| `desk`, 200 screens | 45 | 10.6 / 23, 10.9 / 14.1, 13 / 16.4 | 7.9 / 10.5, 7.7 / 10.2, 8.2 / 10.5 |
| `market`, 2,000 screens | 30 | 19.2 / 28.6, 18.9 / 30.9, 18 / 28 | 14.8 / 32.6, 16 / 26.6, 17.3 / 26.4 |
| `desk`, 1,000 list views and 2,000 screens | 30 | 105 / 201, 114 / 227, 94 / 182 | 30 / 46, 33 / 52, 31 / 51 |
| `stress` as it crashes, 200 screens | 14 | 89 / 445, 94 / 428, 88 / 365 | no report, 71 / 256, 54 / 260 |

| Medians, 0.7.0 and then 0.8.0 | Whole result, p99 | Acknowledgement, p99 | Cores | GB |
|---|--:|--:|--:|--:|
| `desk` | 44; 32 | 8.3; 7.5 | 2.1; 2.2 | 1.2; **1.7** |
| `market` | 74; 67 | 11.2; 8.4 | 3.4; 3.5 | 2.4; **2.9** |
| List views | | 49; 11 | 7.4; 3.7 | 4.9; 4.5 |
| The crash | 2,323; 1,029 | 59; 19 | 14.2; 14.6 | 7.1; **7.8** |

**Memory got worse,** by half a gigabyte or more wherever there are no list views. We did not find out where it goes. `market`'s p99 is no better than the runs' spread. The judges of 1,000 lists took 4.6 cores, and now take 1.1.

No result was late, skipped or missing in any report. The host was short of processors in the second round of 0.7.0.

A replay gave the same digest for every window of `desk`, and for three of each run of `market`. In each version's first run, the second implementation recomputed one result of `desk` and ten of lists.
The first crash of 0.8.0 gave no report: it alone also ran a far longer search, and passed our limit of 170 s during its checks.

```sh
ulimit -n "$(ulimit -Hn)"
python3 bench/end_to_end --seed 9521 --profile desk --seconds 45 --warm-up 6 --reference 1 --quality 2
python3 bench/end_to_end --seed 9521 --profile market --screens 2000 --seconds 30 --warm-up 6 --reference 0 --digests 3 --quality 0
python3 bench/end_to_end/firm.py --gen='--tails 4' --seed 9521 --seconds 30 --warm-up 3 --phases calm --reference 10
python3 bench/end_to_end --seed 9521 --profile stress --gen='--tails 4 --crash' --after 18 --seconds 14 --screen-threads 16 --reference 0 --digests 0 --quality 0
```

### 0.8.0 alone, on another such machine

One more crash, without that search, gave **56 / 587**, which is worse at p99 than any run of 0.7.0 above. The host held the machine's processors back for 10 s in all, against 0.5 s in the two shorter runs beside it,
but we cannot say that this was the cause. Its whole results took 1,693 at p99. None was late, all nine planted groups were shown, and three replayed digests agreed. The groups' sizes in a crash were not compared with a longer search.

`stress` with 10,000 screens and no crash gave 34 / 63, 34 / 67 and 33 / 62, over 20 windows, with 7.8 cores and 7.3 GB. Every result arrived and every planted group was shown. No digest was checked.

```sh
python3 bench/end_to_end --seed 9521 --profile stress --gen='--tails 4' --screens 10000 --after 18 --seconds 20 --screen-threads 16 --reference 0 --digests 0 --quality 0
```

### Before this session's changes

`a54d8d99` ran in turn with 0.7.0 in the same way, with seed 9417 and 20 windows, or 14 in the crash. Three digests of a run were checked, and the lists' answers were not.

| Load | 0.7.0 | `a54d8d99` |
|---|---|---|
| `desk` | 9.3 / 12.1, 9.9 / 12.1, 10 / 12.9 | 6.8 / 8, 7.3 / 10.2, 7.3 / 9.4 |
| `market` | 15.2 / 20.9, 15.8 / 24.1, 16.7 / 25.1 | 13.6 / 21.3, 16.5 / 40.9 on a busy host, 12.9 / 19.1 |
| List views | 95 / 179, 91 / 183, 83 / 176 | 29 / 48, 27 / 47, 29 / 48 |
| The crash | 95 / 369, 72 / 316, 115 / 470 | 59 / 249, 65 / 284, 60 / 254 |

That machine was quicker for 0.7.0 too. So on one machine, the gains were all there before this session.

## Against the first complete version

`947a4de6` and `e691801` ran `desk` in turn, for 60 windows with 8 searchers and seed 9533. They had 16 cores of a machine whose other 16 were busy. Each was fed by its own generator, so [the markets differ somewhat](baseline-0.2.0.md#method).

| | `e691801` | 0.8.0 |
|---|---|---|
| Groups | 64 / 92, 52 / 80, 56 / 85 | 7.3 / 18.9, 8.2 / 14, 7.5 / 13.8 |
| Acknowledgement, p99 | 8.5, 9.6, 6.6 | 7.1, 6.1, 7 |
| Cores | 2.4 to 2.5 | 2.1 to 2.3 |
| GB | 0.8 | **1.6** |

The groups come six times sooner at p99, for twice the memory. The first version sent only whole results, which now take about 32 ms at p99 on 32 cores.
Every result arrived in time, every planted group was shown, and a replay gave every digest again.
