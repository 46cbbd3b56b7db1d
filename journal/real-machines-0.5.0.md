**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# 0.5.0 on separate machines

Every run that we made of the new path, the bad ones too. All are over TLS on AMD EPYC virtual machines with shared hosts, with 200 screens on two links
each unless a row says otherwise. Times are in ms from the close. Legs are medians: seal / choosing / to the log / to a screen / to the median screen.
[The page of figures](figures/end-to-end.md) has the method.

**The hosts matter as much as the code.** One build gave a p99 at `stress` of 101, 32 and 120 on three sets of machines within an hour, and the floor's own worst
window went from 25 to 118. So only a pair that ran in turn on the same machines says anything, and a p99 of 300 windows is its third worst.

## The first series

At `4d4c1d6`, 300 windows each, with 0.4.0 and the floor in turn on the same machines.

| Job | Build | Legs | p50 / p99 / worst | Whole p99 | Acknowledged | Cores: gateways, all | MB | Ten groups | Turnover |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| `desk`, 5 x 8 | New | 0.4 / 3.8 / 0 / 4.7 / 1.4 | 10.2 / 14.1 / 17 | 37 | 6.9 / 11.6 | 0.58 | 1,585 | 99.6% | 3.8% |
| | 0.4.0 | | 28.7 / 38.4 / 44 | 54 | 6.7 / 12.8 | 1.12 | 1,364 | 99.8% | 4.2% |
| | Floor | 2.0 / / / 5.3 / 1.4 | 8.7 / 14.3 / 25 | | 6.9 / 8.4 | | | | |
| `desk`, 64 x 4, 500 searchers | New | 0.7 / 3.2 / 0.1 / 6.1 / 1.9 | 12.0 / 19.0 / 58 | | | | | 99.8% | |
| | Floor | 1.9 / / / 5.5 / 2.0 | 9.4 / 14.5 / 31 | | | | | | |
| `stress`, 5 x 8 | New | 2.7 / 5.9 / 0.4 / 6.3 / 1.9 | 17.2 / 101 / 218 | 206 | 10.2 / 40 | 1.07, 5.7 | 9,213 | 99.8% | 3.0% |
| | 0.4.0 | | 70.4 / 129 / 232 | 181 | 9.8 / 31 | 2.37, 7.1 | 8,871 | | 3.5% |
| | Floor | 2.1 / / / 6.3 / 2.1 | 10.5 / 26.7 / 102 | | 11.2 / 15.0 | | | | |
| Eight views, 3 x 4, the slowest | New | | 27.8 / 47.9 / 71 | 205 | | 3.06 in all | 3,044 | 99.2% or more | |
| | 0.4.0 | | 230 / 310 | | | 3.81 in all | 3,127 | | |
| `market`, 3 x 4: plain; robust and neutral; emerging | New | | 31 / 62; 33 / 152; 62 / 132 | | | 3.19 in all | 4,119 | 98.4% or more | |
| The slowest | 0.4.0 | | 234 / 326 | | | 4.05 in all | 4,152 | | |

The largest group matched in 20 of 20 sampled windows at `desk`, 10 of 10 on 64 machines, 8 of 8 at `stress`, 47 of 48 with eight views and 23 of 24 at `market`.
On 64 machines the median version heard all 500 searchers, and the worst 362. That `stress` run had three elections with no fault.

| Other runs | p50 / p99 / worst | |
|---|--:|---|
| `stress` again at `8d84add`, other machines | 20.7 / 32.3 / 38 | Floor 12.6 / 29.4 / 119. One election. Acknowledged 11.1 / 32, floor 12.9 / 17.8. |
| `stress` for 20 minutes | 18.2 / 30.1 / 86 | Two elections, after 34 and 36 ms of silence. Acknowledged 10.2 / 29. |
| `stress` with every frame traced, a third set | 30.4 / 120 / 185 | Acknowledged 14.9 / 200. |
| 2,000 screens, 3 x 4, by player | 28.3 / 2,388 and 30.3 / 147 | Floor 15.2 / 32 and 25.1 / 50. The first player's first seconds met the end of the backfill. |
| 10,000 screens, 5 x 8, ten players | 28-36 / 58-80 / 238 | Floor 22-94 / 42-304. It writes with one thread a publisher, to one player after another, so the product beats it. |
| A crash for 30 s | 60 / / 338 | 0.4.0: 212 / 833 / 987. Whole results 1.2 s against 1.8. |
| A crash from entry to leaving | 65 / 562 / 1,305 | It entered in 568 and left in 1,272. Acknowledged p99 280. |
| `world`, 8 x 8 | 33 / 1,331 | Live after 55 s, with two elections in the backfill. |
| `hard`, 64 x 4 | 29 / 49 | All 9 buried groups were shown, after 1.0 to 5.0 s. |
| 986 searchers on 64 x 4 | 12.8 / 18.3 | The median version heard 984, and the worst 241. |
| 986 searchers on 5 x 8 | 10.4 / 17.4 | Only 53 were heard: they have 40 cores between them. The groups do not notice. |
| `market` with three views, 37 minutes | | The nodes' memory went from 3,610 MB at 11 minutes to 3,701 at 36. |

| 20 strikes at `stress`: median / worst | Killed | Paused | Cut off |
|---|--:|--:|--:|
| Before a spare judge skipped its wait for an overdue step | 98 / 176 | 91 / 268 | 97 / 160 |
| After | 66 / 259 | 78 / 96 | 65 / 95 |
| The same build, traced, on the third set | 123 / 164 | 83 / 144 | |
| In a crash | 184 / 822 | 191 / 321 | |

No strike skipped a version. Two campaigns of power losses on five gateways, with one, two and all five cut at once, acknowledged 1.02 and 0.85 million quotes and broke no promise.

## What the long runs found that the short ones had not

- Fifteen windows on one machine gave `stress` a p99 of 23. Elections, and seals that wait behind a disk, come once in some minutes.
- A crash had only been timed for its first 30 s. Its leaving, five minutes later, was twice as slow as its entry.
- Memory crept up over the first long run: idle threads took jobs in turn, so each came to hold a job's freed memory. The last thread to have worked now takes the next.
