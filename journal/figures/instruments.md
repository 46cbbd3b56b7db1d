# Instruments

## Seals and quotes

What a gateway's price book costs on one core, by the size of the market.

```sh
build/bench_quotes --profile stress
build/bench_quotes --profile world
build/bench_quotes --profile world --instruments 131072 --tails 4
```

| Instruments | 40,000 | 100,000 | 131,072, fat tails |
|---|--:|--:|--:|
| A seal with its encoding, median / worst ms | 1.1 / 1.7 | 2.9 / 4.2 | 3.8 / 5.4 |
| The first 40 seals, which give out the slots | 7.7 / 17 | 22 / 38 | 30 / 36 |
| The book's part of a checkpoint | 2.4 / 3.5 | 6.4 / 22 | 7.3 / 11 |
| The largest seal, MB | 0.32 | 0.84 | 1.07 |
| Decode / pack / unpack / book a quote, ns | 16 / 33 / 26 / 5 | 21 / 40 / 29 / 6 | 23 / 43 / 32 / 6 |

The leader makes each seal on its loop, before it is logged. Every gateway makes it again on
[a lane](log.md#a-gateways-threads) to check it, and encodes a checkpoint on another every 2 s. A log record
holds 32 MiB.

These are processor times on an 8-core AMD EPYC (Zen 5) VM. The caches were emptied before each of the 40
seals of the first row and each of 11 checkpoints, and quotes came in batches of 8,192. The first two columns
give the middle median and the worst of three runs, and the last is one run.

## Churn and junk

What symbols that come and go cost, against the same market without them. The market is `desk`: 4,000
instruments with one quote a version, default settings and one searcher.

```sh
python3 bench/slots/churn.py SCRATCH_FOLDER
```

| Case | Where | Processor time, without / with | Ratio | Peak memory, without / with | Ratio |
|---|---|---|---|---|---|
| 252 days of 26 versions, 1% replaced daily | Replay | 287 / 316 s | 1.10 | 202 / 220 MB | 1.09 |
| | Cluster | 734 / 771 s | 1.05 | 1,222 / 1,344 MB | 1.10 |
| 360 versions, with one burst of 100,000 junk symbols | Replay | 14.9 / 14.0 s | 0.94 | 190 / 221 MB | 1.16 |
| | Cluster | 40.5 / 40.0 s | 0.99 | 863 / 958 MB | 1.11 |

A cluster's figures are sums over its 12 nodes. Half of the junk is priced 0, and the rest never moves.
These are single runs on a 32-core AMD EPYC (Zen 5) VM that other jobs kept at a load of 20 to 70, so
the times are good to about 10%.

A delisted instrument can have edges until its moves have left the window, and keeps its
[slot](../../spec/arithmetic.md#instruments-that-come-and-go) that long. So the cost of churn depends on how much
of the market is replaced within one window: about 11% here. With 390 versions a day it is under 1%. With
daily bars and a window of 300, 1% a day means three delisted instruments in the matrix for each live one.
