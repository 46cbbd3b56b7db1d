# Failures

The target is that no single fault holds a result for more than 100 ms, or an acknowledgement for more than 50.
The loss of a leader that is idle or new misses it.
[Storage](../../spec/log.md#changes-of-leader) and [the protocol](../../spec/protocol.md#a-second-way-to-the-leader) say how faults are hidden.

## Three machines

Each fault strikes 24 times, for a second, between 20 ms before a close and 30 ms after it. A strike's result is the slowest
of 200 screens over that version and the next four, so the healing counts too. Acknowledgements are those of the whole
run, each timed from when its quote was due. Times are in milliseconds, each is the worst of that row's runs, and misses are in bold.

| One machine is | Runs | A strike's result: median / p90 / worst | Acknowledged: p50 / p99 / p99.9 / worst |
|---|--:|---|---|
| Killed | 2 | 70 / 79 / 91 | 6.3 / 32 / 49 / **61** |
| Without power | 1 | 54 / 76 / 78 | 5.4 / 15 / 39 / **57** |
| Without power, on slower machines | 1 | 101 / 123 / **133** | 7.2 / 41 / 82 / **111** |
| Paused | 2 | 74 / 82 / 93 | 6.4 / 18 / 48 / **60** |
| Cut off both ways | 1 | 62 / 72 / 75 | 6.1 / 16 / 40 / **50.2** |
| Unable to hear | 2 | 73 / 89 / 94 | 6.4 / 24 / 49 / **64** |
| Unable to be heard | 1 | 56 / 65 / 74 | 6.0 / 13 / 36 / 45 |
| Cut off from clients alone | 1 | 41 / 48 / 54 | 5.4 / 20 / 27 / 36 |

| One connection is stalled | Runs | A strike's result | Acknowledged |
|---|--:|---|---|
| The producer's, to the leader | 3 | 45 / 51 / 59 | 7.1 / 26 / 132 / **143** |
| One between nodes | 1 | 40 / 46 / 46 | 5.7 / 10 / 14 / 35 |
| A screen's | 1 | 40 / 43 / 44 | 5.7 / 11 / 16 / 20 |

The next faults last longer, and are not timed to a close. Results are all arrivals at all screens.

| | Windows | Results: p50 / p99 / p99.9 / worst | Acknowledged: p50 / p99 / p99.9 / worst |
|---|--:|---|---|
| No fault | 1,714 | 38 / 51 / 57 / 69 | 6.9 / **12.7** / 18 / 66 |
| 0.5% loss on every link | about 250 | 36 / 50 / 80 / 245 | 6.7 / 13.6 / 30 / 50 |
| One machine at a time with 125 ms of delay and 4% loss, for 4 s, over 20 times | about 230 | 42 / 66 / 86 / 89 | 6.9 / 15 / 37 / 55 |

No result was skipped, late or different between screens, and the 28 minutes without a fault had no election.

## 64 machines

With five gateways, and one machine paused at each strike.

| Load | Strikes | A strike's result: median / p90 / worst | All results: p50 / p99 | Acknowledged: p50 / p99 / p99.9 / worst |
|---|--:|---|---|---|
| `busy`, 500 searchers | 24 | 54 / 63 / 71 | 33 / 63 | 5.9 / 10 / 35 / 48 |
| `stress`, 88 searchers | 20 | 213 / 293 / **373** | 93 / 339 | 8.6 / 181 / 257 / 297 |

The target at `stress` is 200 ms.

## The misses

- **An acknowledgement that meets an election takes 45 to 64 ms.** It waits about 2 ms to be sent, 15 to 18 for the leader's
  patience, 8 to 12 for the election's round trips and syncs, and 6 or more to be sent again and committed, behind the rest
  of the backlog. Only [a design without a leader](../leader-or-quorum.md) avoids that.
- **A leader that cannot hear** may be unable to say so, since TCP soon stops sending without acknowledgements. The
  followers' patience then starts only when it falls silent.
- **Two misses have no known cause:** the result of 133 ms after a loss of power, and the acknowledgement of 143 ms in one of
  the three runs with a stalled producer.
- **With no fault, the acknowledgements' p99 is over its target of 10 ms.** `busy` sends 3 M quotes a second for 100 ms every
  7 s, which is 8% of its quotes, and they queue.

## Rough feeds

With the `rough` profile on 3 × 8 cores, whose slowest timely line is up to 950 ms behind, the median result comes 1,022 ms
after its close. With the leader's machine paused around the moment of the seal, 20 of 24 strikes' results took 1,026 to
1,066 ms. The other four took up to 1,533 ms. They came at the rhythm at which a line falls silent, and a window waits 1.5 s for it.

## What hiding faults costs

Under `busy` with no fault, producers send about 6% more than they must, as second copies of quotes whose receipts are slow.
The leader uses 0.32 of a core and sends 2,170 messages a second, and a follower uses 0.27.

## Twin producers

Two generators carry `desk` on one line as [twins](../../docs/clients.md#twins). They are killed or paused in turn, 20 times, for
2 s each, between 20 ms before a close and 2 ms after it. Times are milliseconds from the close, over 103 versions and 200 screens.
The target is a worst result of 100 ms.

| One twin is | Sealed: p50 / p99 | Groups on a screen: p50 / p99 / worst | Whole result: worst | Quotes missing, late or stored twice |
|---|---|---|--:|--:|
| Killed | 1.1 / 1.8 | 19 / 29 / 40 | 41 | 0 |
| Paused | 1.1 / 12 | 20 / 36 / 46 | 46 | 0 |

The command is `python3 bench/end_to_end/twins.py --cluster F --fault killed --period 5`, which compares the log's 38 million quotes with the same market as a file.
Each row is one run on three machines of 8 cores with TLS. Both twins and the screens were on a fourth, so a strike hits a process and not its machine.

## Method

```sh
comove plan --hosts hosts --threshold 0.4 --out plan/cluster.toml
start=$(($(date +%s) + 30))                       # the same on every machine
python3 bench/failures machine --cluster plan/cluster.toml --host HOST --data DIR \
  --fault paused --start $start                   # on each machine, as root
python3 bench/end_to_end --cluster plan/cluster.toml --profile busy --seed 61 --links 2 \
  --screen-threads 7 --warm-up 3 --until $((start + 120)) --reference 0 --quality 0 --keep run
python3 bench/failures report --run run --start $start      # these two on one more machine
```

Three strikes in four hit the leader's machine, and the fourth goes round all of them. A fault hits every node on its machine. Cuts and
stalls are firewall rules, and a loss of power is a cut and a kill, so it loses no unsynced write. The loss was a firewall
rule that dropped packets at random, and the delay was set in the machines' network.

The machines were AMD EPYC virtual machines with 4 cores on shared hosts, with TLS on every link. Their traffic went through tunnels that use
their own cores, with a round trip of 1 to 2 ms.
The runs of `bench/failures` were made with the code that became release 0.3.0, so they time whole results, and not the groups that come first.
[The journal](../fault-runs-0.3.0.md) has each of them. Gateways 10 ms apart have only been simulated, and keep their leader
(`sim_log_test --gtest_filter='*Patience*'`).
