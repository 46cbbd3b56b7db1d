# The API and the screen

Unless a section says otherwise, figures are single runs on AMD EPYC virtual machines. Traffic between
them goes through tunnels that use their own cores, and take about 20 µs for each packet that a machine
receives.

## From a result to the screens

```sh
comove screens --cluster F --screens 1000 --warm-up 12 --seconds 40 --links 2 --json   # on each machine
```

*Spread* is the time from a result's arrival at the first of a machine's screens to its arrival at each
of them. *Delivery* counts from the result's decision, and so includes storing it in the log. All runs
used TLS and the lean stream, with each screen on two publishers. Each figure is p50 / p99 in ms, on the
worst machine of screens. The screens took whole results, so no `graph` messages followed. No result was late, skipped or different between screens.

| Load | Machines × cores | Screens, on machines | Windows | Result, KB | Spread | Delivery | The network alone |
|---|---|---|--:|--:|---|---|---|
| `desk` † | 3 × 4 | 200 on 1 | 30 | 1.9 | 2.3 / 5.1 | 8 / 12 | 2.8 / 4.4 |
| `market`, three views † | 3 × 4 | 2,000 on 3 | 28 | 1.6 to 3.0 | 8.4 / 27 | 24 / 50 | |
| `stress` | 5 × 8 | 10,000 on 10 | 40 | 3.0 | 15 / 31 | 27 / 59 | 12 / 29 |

† With one writing thread in each publisher, which has up to four; on larger machines held to four cores.

A whole `stress` result is 24 KB. With one publisher for each screen the spread is the same. The last
column is one plain write to each connection, with no TLS and no cluster. Play at most 1,000 screens on
one such machine: with 3,333 the network alone takes about 70 ms at p99. [End to end](end-to-end.md) has the
largest crowds that were played.

| A publisher at 40,000 instruments, with one writing thread | Memory, MB | Share of a core |
|---|--:|--:|
| 2,000 connections | 176 | 16 to 20% |
| 4,000 connections | 360 | 19 to 26% |
| The same, and 2,000 screens that ask for followers every 3 s | 730 | 30 to 50% |

Those requests took 2.7 ms at the median and 137 ms at p99, and a compressed answer was 17 KB. They added
about 2 ms to the stream's median spread.

## Asking about names

```sh
python3 bench/api/askers.py https://HOST:7400 --credentials DIR --screens 50    # on each of four machines
```

The `desk` load on three machines held to four cores. 200 screens each ask `/v1/related` about a random
symbol once a second, while 200 listen to the stream. Each run is 20 s.

| | Answer, p50 / p99 ms | Close to screen, p50 / p99 ms |
|---|---|---|
| Nobody asks | | 32 / 38 |
| Each at a moment of its own | 4.3 / 11 | 32 / 38 |
| All at the same moment | 11 / 24 | 33 / 40 |
| 20 of them about any of the last 70 versions | 4.1 / 15 | 32 / 37 |

A version that is not within 64 steps after one that was asked about lately needs its window rebuilt,
which takes about 60 ms at this size. Two are rebuilt at a time, so many at once wait their turn: with
all 200 asking every 3 s about any of the last 160 versions, p99 was 119 ms, and the stream's 51.

## Requests

```sh
python3 bench/api/endpoints.py 127.0.0.1:7400
```

A whole cluster on one machine of eight cores, whose publisher had just started. *First* includes reading
the log, and the median is of up to 16. The small cluster had over an hour of results, and the large one
two minutes.

| Request | 4,000 instruments: KB | First, ms | Median, ms | 40,000: KB | First, ms | Median, ms |
|---|--:|--:|--:|--:|--:|--:|
| The page, `/v1/cluster`, `/v1/range` | up to 19 | 3.4 | 0.2 | up to 19 | 3.4 | 0.2 |
| Symbols | 53 | 8.1 | 0.2 | 573 | 65 | 0.3 |
| One result | 8 | 1.2 | 0.8 | 24 | 1.6 | 1.1 |
| One result, CSV | 89 | 1.3 | 1.0 | 279 | 1.7 | 1.8 |
| 120 results | 988 | 43 | 56 | 3,172 | 167 | 151 |
| 120 results, CSV | 10,860 | 92 | 68 | 36,849 | 279 | 252 |
| Sizes, 300 steps | 207 | 57 | 0.3 | | | |
| Sizes, 3,600 steps | 2,474 | 1,408 | 2.0 | | | |
| Events, 3 steps | 0 | 4.8 | 0.3 | 0 | 2.9 | 0.2 |
| Events, 3,600 steps, after those sizes | 11 | 284 | 0.2 | | | |
| Group detail of 30 members, each new version | 68 | 64 | 10 | 69 | 341 | 34 |
| The same version, with 200 members | 644 | 48 | 0.6 | 648 | 49 | 0.7 |
| Group detail, stepping back | 72 | 27 | 25 | 70 | 173 | 101 |
| Related names, another symbol each time | 1 | 1.6 | 1.2 | 1 | 20 | 8.5 |
| Related names, 100 versions back each time | 1 | 61 | 62 | | | |
| Followers as edits, every third version | 5 | 31 | 13 | 22 | 198 | 104 |

Sizes, events, symbols and a repeated detail have low medians because their answers are shared. A
publisher keeps sizes and events for the last 3,600 steps; anything older is read from a gateway at about
0.4 ms a result.

```sh
python3 bench/api/details.py 127.0.0.1:7400 PUBLISHER_PID
```

With a window of 3,000, eight views and 4,000 instruments, a detail in each view was asked for at once.
They came after 0.3 to 1.9 s, the publisher's memory peaked at 286 MB, and no other request meanwhile
took over 7 ms.

## Messages

```sh
build/bench_messages --benchmark_repetitions=3
```

Medians for a result of 2,500 members, on a 32-core VM at a load of about 70.

| Work | Done | µs |
|---|---|--:|
| Encoding the whole body | Once a version on each publisher | 162 |
| Parsing a result of 5,000 members, and encoding it whole and lean | Between its arrival and its first write | 870 |
| The same for 20,000 members, as in a crash | | 3,300 |
| Encoding the head | For each screen | 0.37 |
| Decoding up to the groups | By `watch` and `screens`, for each message | 1.5 |
| Parsing all of a whole result | When a connection begins | 48 |

## The page

These figures are from a 32-core VM over loopback, while other jobs kept its load between 50
and 130.

Headless Chromium without a GPU, at 1600 × 900, with 500 positions loaded.

| | Main thread | Heap | DOM nodes |
|---|---|---|---|
| The demo, live, with a group open | 6% of a core | 2.0 MB | 2,200 |
| 5,000 results at full speed, with a group of 2,000 and nine of 100 | 18 ms a result | 1.98 MB after 1,000, 2.04 MB after 5,000 | 1,487, then 1,495 |

## Crowds and heavy history

```sh
python3 bench/api/crowds.py --screens 9500 --fill 15 --warm-up 16 --seconds 14 --trials at-once loss
python3 bench/api/crowds.py --screens 500 --threads 2 --trials history
```

These runs have TLS, 40,000 instruments and two links a screen. The cluster and the screens shared an idle 32-core AMD EPYC (Zen 3) VM, whose limit of
20,000 open files a process allowed no more than 9,500 screens. There was one run with 5,000 screens on two publishers, and two with 9,500 on three. The host was short of
processors in the second of those. The last row is a single run on a VM that other jobs kept at a load of 50 to 110.

| Trial | Outcome |
|---|---|
| 5,000 screens dial at once | All 10,000 links were up after 6.8 s, and no dial failed. |
| 9,500 screens dial at once | All 19,000 links were up after 12.2 and 14.3 s, and no dial failed. Meanwhile results came seconds late, and screens went stale. |
| One publisher is killed under 5,000 screens | The slowest link was back after 3.4 s. No screen missed a result or went stale, and the slowest groups took 1.1 s. |
| One publisher is killed under 9,500 screens | The slowest of 6,333 links was back after 4.6 and 8.9 s, against a target of 10 s for 10,000 screens. No screen missed a result, but many went stale, and the slowest groups took 3.5 and 4.2 s. |
| 64 clients ask for the longest ranges, at 40,000 instruments and beside 500 screens | No link broke and no screen went stale. A publisher's memory peaked at 599 MB, and was under 290 MB half a minute later. |

These runs were of an earlier release. Handshakes now run on the threads that write to the screens, and results go before them. Most of their time is the key exchange, which is whichever the host's
OpenSSL configuration prefers. On the loaded machine that is P-384, at 730 µs an operation against 31 µs for X25519.
