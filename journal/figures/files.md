# Performance of the file reader and the generator

Times are from an otherwise idle 32-core AMD EPYC (Zen 3) virtual machine.

## Reading

```sh
ninja -C build comove bench_files && taskset -c 8-15 python3 bench/files/compare.py
```

The file is 30 million `desk` quotes, 1.1 GB as CSV, in the page cache. The time runs from opening
the file to the last quote in time order, and every form must give the same checksum. The reader has
one thread that reads and eight that parse, all held to 8 cores. The target is 10 M quotes/s.
This table is of release 0.2.0, whose reader took about a tenth less processor time for such a file.

| Reader and file | M quotes/s, median of 3 (range) | CPU seconds | Target |
|---|---|---|---|
| comove, plain | 19.6 (18.6-20.4) | 6.7 | met |
| comove, plain, `--in-order` | 20.6 (17.8-22.6) | 6.2 | met |
| comove, plain, 64 MiB of memory (two passes) | 13.4 (10.4-14.5) | 11.1 | met |
| comove, gzip | 13.3 (12.4-13.3) | 7.7 | met |
| comove, zstd | 10.3 (9.6-12.0) | 8.2 | missed in one run of three |
| comove, grouped by symbol | 8.6 (7.5-9.0) | 8.8 | **missed** |
| comove, grouped by symbol, 64 MiB (sorted on disk) | 7.3 (6.8-7.8) | 9.5 | **missed** |
| comove, plain, one parsing thread | 5.1 (4.6-5.2) | 5.9 | |
| pandas 1.5.3 `read_csv`, plain | 3.0 (2.6-3.1) | 9.8 | |
| pandas, gzip | 2.2 (2.2-2.2) | 13.7 | |
| pandas, grouped by symbol, with a stable sort | 2.8 (2.5-2.9) | 10.6 | |

Files far out of order miss the target because their merge runs on one thread, and a compressed
file is unpacked on one. pandas parses on one thread, and its prices are floats where comove's are
exact.

| `build/bench_files read FILE` | Quotes | Seconds | CPU seconds |
|---|---|---|---|
| `desk` quotes | 9.0 M | 0.58 | 2.21 |
| [A week of minute bars](README.md#data), as a wide table in gzip | 2.7 M | 0.20 | 0.58 |
| The same as a long table of closes | 2.7 M | 0.23 | 0.84 |

These are medians of seven runs on 32 cores that were shared, at a load of about 30, so the CPU seconds
say more than the others. Bars are checked on one thread, after the sort. So are venues joined: the `desk`
quotes, each given one of four venues, read at 6.0 M a second at a load of 80, and miss the target. At that
load the same quotes in zstd read at 7.7 M a second, and a day of ticks in tar.gz, a file a symbol, at 5.2 M.

Python's `send_frame` takes 2.3 s until a million ticks are durable, 2.2 s for a wide frame of 950,000
minute bars, and 34 ms for 100 rows. Those are medians of five runs into a local cluster, at a load of 60 to 85.

## Generating

```sh
build/bench_files generate stress
build/bench_files generate stress --history 300 --seconds 0
```

| On one core, three runs | Quotes | Seconds |
|---|---|---|
| 10 s of `stress` | 30,000,000 | 0.78-0.81 (38 M quotes/s) |
| Five minutes of `stress` history | 12,000,000 | 0.78-0.84 |
| Five minutes of `desk` history | 1,200,000 | 0.08 |

## The profiles' graphs

```sh
python3 bench/files/profiles.py small desk shock hard even market stress --every 20
```

numpy recomputes the graph from the quotes at threshold 0.4, at every 20th version of ten minutes,
for seeds 1 to 3. Ranges are of the three seeds' means. Above 4,000 instruments it uses 4,000 of
them and scales the counts up. `busy` has the same graph as `desk`.

| Profile | Density | At any one version | Pairs within 0.01 of the threshold | Flips a second | Most flips seen | Weakest planted pair |
|---|---|---|---|---|---|---|
| `small` | 0.129-0.165 | 0.085-0.207 | 550-650 | 73-91 | 222 | 0.590 |
| `desk` | 0.113-0.114 | 0.074-0.155 | 232,000-235,000 | 32,000-38,000 | 142,000 | 0.529 |
| `shock` | 0.634-0.646 | 0.074-0.760 | 305,000-321,000 | see below | 5,230,000 | 0.567 |
| `hard` | 0.500 | 0.500-0.501 | 1,800,000 | 20,000-21,000 | 142,000 | 0.404 |
| `even` | 0.236-0.279 | 0.134-0.420 | 758,000-825,000 | 107,000-138,000 | 528,000 | 0.634 |
| `market` | 0.045-0.049 | 0.027-0.071 | 1.2-1.3 M | 182,000-199,000 | 371,000 | 0.508 |
| `stress` | 0.012-0.017 | 0.004-0.029 | 4.9-7.4 M | 700,000-997,000 | 2,010,000 | 0.531 |

The sampled versions include `shock`'s first crash and its exit from the window, so a mean of its
flips would mislead. The weakest pair is the lowest correlation in any planted group at any version
for which `--truth` calls it a clique.

One core takes minutes to find one of `hard`'s buried groups: see [the farm](farm.md#buried-groups).

## Kafka

```sh
python3 bench/files/kafka.py
```

One `comove feed` on two cores stores 539,000 JSON messages a second (509,000 to 572,000 in three runs), at 3.5 µs of processor time each. It reads a backlog in 60 partitions
of librdkafka's mock cluster for 4 s, timed from its start to its exit, and the gateways are on the same machine.
