# The end-to-end table, from release 0.2.0 to 0.3.0

## What we expected, and what the machines said

The targets were p99s of 25 ms for `desk` on 64 machines, 100 ms for eight views, `market` and `stress` on
three to five machines, and 250 ms for `world`. Each part had been given a share of those and measured
alone: a seal of 40,000 instruments takes 1 ms, a stripe 17 ms, a judge 15 to 35 ms. Together they miss
every latency target, and the reason is the same each time. The parts were timed on machines of their own,
and in a cluster they all want the same cores in the same 60 ms, with the network's tunnels beside them.
At `stress` the nodes use 7 of 40 cores on average, and a stripe still takes about twice as long as alone.
Giving the second copy of each stripe a lower priority moved the median by 1 ms, and was dropped.

So work before the close bought the memory (8.4 GB, against 12.8 GB for the sums alone) and a sixth of the
cores, and what is left is a burst that is still too wide. The next things to try are to let one copy of
each stripe start a few milliseconds late and be cancelled when the other's result is seen, and to apply
stripes at the judge as they arrive.

## Runs that were not kept

- **`stress`, first run.** The screens' machines started 15 s after the feed's, and so counted ten windows
  that were never fed as missing. The 200 screens beside the feed had p50 82 and p99 131 ms, with every
  digest right, the largest group matched in 12 of 12 samples and 99.4% of the size. The table's run is the
  same seed on five other machines.
- **`market`, 100 windows,** before the hour: p99 116, 124 and 135 ms for the three views.
- **`world` with `--tails 4`** had 123 million edges, four times its usual density, because the market factor
  has fat tails too. The other large runs use `--tails 6`.
- **`world` at 10 M quotes a second** stored about 3.5 M, and changed its leader 20 times in a minute. The
  gateways shared their four cores with publishers. Alone on eight cores they take 6 M.
- **`world`'s 50,000 screens** were played by eight machines, which was too few: three of them fell seconds
  behind while the others did not. The digests of that run were not compared, because the cluster was
  stopped before the replay ended.

## Release 0.2.0's page, as it stood

The figure that matters is the time from a window's close to its result's arrival at a screen.

| Run | Machines × cores | Searchers | Screens | Windows | p50, ms | p99, ms | Worst, ms | Target p99 | Receipt p99, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `desk` | 64 × 4 | 500 | 200 | 300 | 45 | **56** | 1,049 | 100 | 7.5 |
| `desk` † | 64 × 4 | 500 | 200 | 1,000 | 44 | **51** | 60 | 100 | 6.0 |
| `busy` † | 64 × 4 | 500 | 200 | 400 | 41 | **46** | 55 | 100 | 6.2 |
| `desk` | 3 × 4 | 6 | 200 | 3,600 | 42 | **56** | 1,246 | 100 | 7.0 |
| `desk` at 3 M quotes/s † | 3 × 4 | 6 | 200 | 300 | 45 | **56** | 82 | | 11.7 |
| `desk` ‡ | 999 × 1 | 978 | 200 | 60 | 86 | **152** | 156 | 250 | 60.6 |
| `shock` | 64 × 4 | 500 | 200 | 60 | 54 | **68** | 84 | none late | 7.1 |
| `market` | 64 × 4 | 140 | 2,000 | 400 | 84 | **111** | 179 | 250 | 8.7 |
| `market`, with stalls | 64 × 4 | 140 | 2,000 | 100 | 77 | **787** | 1,078 | 250 | 12.3 |
| `stress` | 64 × 4 | 128 | 10,000 | 100 | 180 | **443** | 556 | 500 | 509 |

No result was late, skipped or different between screens in any of them, and a replay of each log gave
the live digest for every window. `market` and `stress` show the worst of ten machines of screens; the
best had a p99 of 106, 103 and 439 ms. The receipt target is 20 ms at the desk tier, which gateways of
one core miss.

**Stalls set the worst cases.** Now and then some connections between two machines stood still for up
to 1.2 s while others did not, which points to the machines' tunnels. On a producer's connection
that delays the seal, and on a screen's the arrival. Two such versions in a hundred made the short
`market` run miss its target, and stalls set both of `stress`'s p99s. These screens listened to one
publisher each; our clients listen to two.


The plot's `market` and `stress` are those of one screen beside the crowd.

### Quality in the same runs

| Run | Searchers heard, median / least | Largest group matched | Ten groups' size, mean / least | Planted groups shown when due |
|---|---|---|---|---|
| `desk`, 64 | 500 / 492 | 40 of 40 | 99.8% / 98.8% | 864 of 864 |
| `desk`, 64 † | 500 / 488 | 100 of 100 | 99.9% / 98.9% | 2,971 of 2,971 |
| `busy` † | 500 / 488 | 40 of 40 | 99.9% / 99.3% | 1,165 of 1,165 |
| `desk`, 3 | 6 / 5 | 60 of 60 | 99.9% / 99.3% | 10,796 of 10,796 |
| `desk` at 3 M † | 6 / 3 | 10 of 10 | 99.9% / 99.7% | 863 of 863 |
| `desk`, 999 ‡ | 938 / 809 | 10 of 10 | 99.8% / 99.4% | 145 of 145 |
| `shock` | 500 / 67 | 10 of 10 | 99.9% / 99.8% | 142 of 142 |
| `market` | 140 / 132 | 20 of 20 | 99.8% / 97.4% | 1,178 of 1,178 |
| `market`, with stalls | 140 / 136 | 20 of 20 | 99.9% / 99.7% | 272 of 272 |
| `stress` | 128 / 112 | 5 of 5 | 100% / 100% | 288 of 288 |

Sampled windows are compared with the same search run 100 times as long, which is not independent.
[The farm](figures/farm.md) has the comparison with an exact solver.

### Losing machines

Screens listened to two publishers. No version was skipped.

| Load, on 64 machines | Faults, 8 s apart | Windows | p99, ms | Worst, ms | Bound, ms | Worst receipt, ms |
|---|---|--:|--:|--:|--:|--:|
| `busy` | Power cut to each of the five gateways, then a correlator, a root relay, a publisher and a judge | 100 | 49 | 51 | 1,000 | 182 |
| `stress`, 200 screens | Each gateway paused for 3 s, then power cut to a machine with correlators and a publisher | 70 | 395 | 407 | 2,000 | 324 |

A leader's silent loss stops commits for about a quarter of a second, so it delays a result only if it
comes just before one. These faults were not timed to; those in [the fault runs](fault-runs-0.2.0.md) were.

### An hour on three machines

| After | 5 min | 30 min | 59 min |
|---|--:|--:|--:|
| Memory of all nodes, MB | 837 | 848 | 853 |
| of which the two publishers | 59 | 62 | 65 |
| Open files | 566 | 566 | 566 |
| Log on each gateway, GB | 0.6 | 3.7 | 7.3 |

The nodes used 0.9 to 1.2 cores between them, and each gateway stored 6.9 bytes a quote. In each six
minutes the median lay between 40 and 43 ms, and the p99 between 49 and 60. Five versions took over
150 ms, each on some of one publisher's connections. A publisher's cache of history holds a little over an hour.

With that hour's 7.5 GB stored and the load running, the leader was killed with a cold page cache and
was ready again in 0.5 s. The next leader was then wiped, and caught up in 38 s. No result meanwhile
took over 113 ms.

Five minutes at ten times the quotes, on three lines, stored 932 million of them at 5.5 bytes each. The
nodes used 2.1 cores. Memory went from 798 to 805 MB, and 572 files stayed open.

### Method

```sh
comove plan --hosts hosts --threshold 0.4 --searchers 500 --out plan/cluster.toml
comove up --cluster plan/cluster.toml --host HOST --data DIR             # on each machine
python3 bench/end_to_end --cluster plan/cluster.toml --profile desk --seed 45 \
  --seconds 300 --reference 0 --quality 40 --keep run                    # on one more
```

For `market` and `stress`, plan with `--instruments` and `--screens` instead of `--searchers`, and run
`comove screens` on ten further machines. The runs at 3 M quotes a second were fed on three lines
(`--lines 3`, and `--rate 3000000` for `desk`). The seeds, 41 to 51, were not used in tuning. Without
`--cluster` the benchmark starts a cluster on this machine, and `--reference N` recomputes N results in Python.

The machines were AMD EPYC (Zen 5) virtual machines on shared hosts, with TLS on every link and five
gateways from eight machines up. Their traffic went through tunnels that use their own cores, with a round
trip of 1 to 2 ms, and their speeds differ by up to a factor of two. Each row is one run. Arrivals are timed
on the cluster's clock. Every 15 s the machines' clocks were set to the producer's, since its error
goes straight into the latency.

The runs are at commit `a3e5a87`, whose nodes are the same as today's, except:

- † `649b1d3`, which differs only in how a publisher recovers after gateways restart.
- ‡ `eef6873`, in release 0.1.0, with clocks set only at the start.

## An hour is worse than a hundred windows

A run of 100 windows at `market` gave a p99 of 135 ms for the slowest view, and 26 ms for acknowledgements. The hour, at
`5bee512`, gave 172 and 52, and those are the figures in the manual. The first view's p99 by tenths of the hour was 119, 110,
110, 123, 147, 132, 114, 129, 132 and 175, with flat medians and nearly flat memory. The hosts were shared, so one run cannot
tell a neighbour from a slow drift. Nobody has yet looked into why screens' links broke 1,443 times.
