# The replicated log

## The rate of one log

Three gateways alone, each on a machine of 8 cores, take `world`'s 100,000 instruments over TLS from
producers on two more. The target is 10 million quotes a second, acknowledged at p99 20 ms.

| Offered | Release | Taken, M/s | Acknowledged at the worst line: p50 / p99, ms |
|---|---|--:|--:|
| 40 M/s on 8 lines | 0.3.0 | 7.7 | |
| | Now | 15.9 | |
| 10 M/s on 4 lines | Now, two runs | 10.0 | 13 / **76** and 11 / **72** |
| | The same with the log in memory | 10.0 | 9 / **40** |
| 3 M/s on 4 lines | Now | 3.0 | 7 / **57**, and 7 / 18 from the other machine |

**The rate is met, and the p99 is missed.** These are single runs of 10 to 12 s, on AMD EPYC VMs whose traffic
goes through tunnels with a round trip of 2 ms. A time runs from when a quote was due. They were made before
three changes that are aimed at the tail: the `book` lane, checkpoints in turn, and the longer patience of a
[busy line's hedge](../../spec/protocol.md). A fifth of the quotes still came twice, and each disk had one or two syncs a second
of 20 to 50 ms.

Past its limit the log stops reading from producers, whose buffers then fill. No gateway held more than
440 MB when it was offered 40 million.

`bench/rate` measures the same on one machine, for any release. These are medians of three runs of 8 s, with their range, on an idle
32-core AMD EPYC (Zen 3) VM whose three gateways shared one disk. They include those three changes.

| Offered on 8 lines | Release | Taken, M/s | Acknowledged at the worst line: p50 / p99, ms |
|---|---|--:|--:|
| 40 M/s | 0.3.0 | 9.7 (9.1-9.7) | |
| | Now | 19.2 (18.8-21.2) | |
| 10 M/s | 0.3.0 | 8.0 (6.9-8.4) | Seconds behind |
| | Now | 10.0 (9.9-10.0) | 5.7 (5.7-7.8) / 19 (17-**29**) |
| 20 M/s of 40,000 instruments, for 6 s | The baseline | 3.6 (3.6-3.8) | |

At 10 million, the slowest acknowledgement of each run took 250 to 270 ms.

```sh
python3 bench/rate --rate 10 40 --lines 8 --seconds 8    # add --binary OLD for release 0.3.0, on the same quotes
python3 bench/rate --rate 20 --lines 8 --seconds 6 --binary BASELINE --generator BASELINE --profile stress --instruments 40000
```

On several machines, start each gateway with `comove node`, give `comove gateways found`, and run
`comove gen --profile world --rate R --part I/N --start S --history 30 --json` for each line.

## A gateway's threads

| Thread | Does | Leader, ns a quote |
|---|---|--:|
| The loop | Keeps the order: refuses and renumbers quotes, books them for the next seal, seals, and runs the log | 50 |
| `links`, up to four | Sockets, TLS and parsing of the [busy connections](../../docs/configuration.md#tuning) | 66 |
| `pack`, up to four | Packs the leader's batches | 82 |
| `unpack`, up to four | Unpacks a follower's entries while they are synced | |
| `book` | Books committed quotes, and checks each seal | 11 |
| `checkpoint` | Encodes a copy of the ledger every 2 s | under 1 |
| `log-write` | Appends and syncs | 11 |

These are from the runs on one machine that were offered 40 million, where 0.3.0's
loop took 86 ns. At lower rates a quote costs more, as each turn and message carries fewer. Below
about 6 million quotes a second, a gateway packs all but large batches on its loop, and below 1.5 million it keeps its
connections there. At 4,000 instruments and 300,000 a second, a leader takes 0.24 to 0.27 of a core, as
0.3.0's does, and 5 to 7 MB more memory. [The journal](../one-log-rate.md) has the reasons.

## Commits and refills

`build/bench_log FOLDER --fill 1` runs the log alone, with 5,500-byte entries at 25 MB/s. These figures
are from a 32-core AMD EPYC (Zen 5) VM that other jobs kept at a load of 22 to 35, with every replica on
loopback and on the same virtual disk.

| | 3 replicas | 5 replicas | 3 replicas on tmpfs |
|---|---|---|---|
| Commit, p50 / p99 | 1.1 / 4.6 ms | 1.4 / 5.1 ms | 0.4 / 0.6 ms |
| The same while a wiped replica is refilled | 1.2 / 10.4 ms | 1.5 / 7.2 ms | 0.6 / 2.7 ms |
| Refilling 1.4 GB | 5.4 s | 5.8 s | 2.4 s |
| Restarting a follower, until it has rejoined | 217 ms | 140 ms | 185 ms |
| Highest rate | 321 MB/s | 247 MB/s | 531 MB/s |

[Thinning](../../spec/log.md#retention) adds little. With `--fill 0.3 --seconds 20 --thin 0.2`, each of three replicas thins a segment
every 2.7 s, twelve times as often as at `desk`. In two such runs at a load of 22, commits took 1.0 and
1.2 ms at p50 and 8.5 and 7.7 ms at p99, against 1.2 and 5.6 ms in a run without `--thin` between them.
A large file is freed 2 MiB at a time, as freeing it at once holds up the syncs on its file system.

## Restarting a long log

One replica with 1.67 million entries in 9.2 GB restarted in 103 ms, with a warm page cache
(`--replicas 1 --fill 8.3`). Start-up reads the open segment, and syncs each sealed one and reads its two
ends. With 100,000 small segments, as many as 6.7 TB makes, that took 9 s, or 18 s with their contents
out of the cache. They took 48 MB of memory, and no open file. `--segment-bytes` makes such a log.
