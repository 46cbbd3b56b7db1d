# End to end

The figure that matters is the time from a window's close to its groups' arrival at a screen. The whole result, with
`edges` and `digest`, should follow within a second. Times are in milliseconds. With several views, or several machines of
screens, a row gives the slowest. **These runs are of release 0.4.0,** the last that was timed on separate machines.
[Another page](baseline.md) has the current release, on one machine.

| Run | Machines × cores | Screens | Windows | Groups: p50 / p99 / worst | Target | Whole: p50 / p99 / worst | Acknowledged, p99 |
|---|---|--:|--:|---|---|---|--:|
| `stress` | 5 × 8 | 10,000 | 300 | 89 / **175** / 292 | p99 60 | 175 / 262 / 327 | 47 |
| The same, with release 0.3.0 | 5 × 8 | 10,000 | 60 | 143 / 219 / 238 | | the same | |
| `stress` | 5 × 8 | 200 | 68 | 61 / **88** / 91 | | 86 / 117 / 122 | 25 |
| `stress` | 3 × 4 | 2,000 | 303 | 97 / **176** / 283 | p99 100 | 169 / 238 / 300 | 50 |
| `desk`, eight views | 3 × 4 | 200 | 300 | 167 / **219** / 236 | p99 60 | 172 / 234 / 239 | 104 |
| The same, with release 0.3.0 | 3 × 4 | 200 | 58 | 124 / 156 / 158 | | the same | 36 |
| `market`, three views | 3 × 4 | 2,000 | 303 | 161 / **225** / 308 | p99 60 | 174 / 243 / 312 | 53 |
| The same, with release 0.3.0 | 3 × 4 | 2,000 | 158 | 117 / 159 / 257 | | the same | 18 |

**No row meets its target, and with several views on four cores the slowest view is later than in release 0.3.0.** In all of them no result was late, skipped or different between screens.

| Run | Sealed | Chosen | Decided | Graph | Memory of all nodes | Cores in use |
|---|--:|--:|--:|--:|--:|--:|
| `stress` on 5 × 8 | 1.2 | 41 | 46 | 80 | 9.0 GB | 9.2 |
| `stress` on 3 × 4 | 1.3 | 56 | 61 | 118 | 6.2 GB | 5.3 |
| `stress` after a crash | 0.9 | 102 | 117 | 180 | 8.7 GB | about 13 |
| `market`, the plain view | 0.6 | 99 | 103 | | 4.3 GB | 4.2 |
| `desk`, the first of eight views | 0.7 | 43 | 47 | | 2.8 GB | 3.8 |
| `desk`, the slowest view | 0.7 | 132 | 140 | | | |

Each column is the median time at which its stage ended. *Sealed* and *decided* are stamped before their commits.

## A crash, and lost machines

`stress` on 5 × 8, with 200 screens. The crash makes a first group of 19,400. No screen went stale.

| Version | Groups | Whole result |
|---|--:|--:|
| The crash enters | **606** | **1,468** |
| The five minutes after, median | 166 | 265 |
| The leader's machine is killed meanwhile | **456** | **2,012** |
| The crash leaves | 187 | **1,056** |
| Target | 250 | 1,000 |

Without a crash, each fault [struck](failures.md#method) one machine 20 times, for a second. No version was skipped.

| One machine is | A strike's groups: median / worst (target 120) | Whole result, worst | Acknowledged, p99 |
|---|---|--:|--:|
| Killed | 139 / **225** | 258 | 90 |
| Paused | 115 / **195** | 233 | 62 |
| Cut off | 135 / **171** | 198 | 80 |

## What sets these times

- **At `stress`** the step reaches a judge 12 ms after the close, and choosing takes about 29. Any of its stages can stall for 10 to 40 ms
  on these shared hosts, which makes the tail. [The journal](../arenas.md) has each stage.
- **10,000 screens** add about 30 ms at the median and up to 90 at the 99th percentile. That fits the machines' tunnels, which take some 25 µs
  for a packet: each publisher writes to 2,000 screens, and each machine of screens holds 2,500.
- **On `market`** this seed has a natural first group of 1,000 to 1,700, so two of the three views
  waited for their graphs. They so gained nothing from groups first, and shared their cores with more work than in release 0.3.0.
- **With eight views,** a judge chooses for each of them on the four cores that the correlators, searchers and a gateway also use.
- **As a crash enters,** the judge computes 230 million pairs and the correlators flip 500 million edges, on the same machines.
  Afterwards 12 of 20 searchers were heard, against a target of 90%.
- **The lead** changed three times in the 340 s of `stress` with no fault, and six times in 110 s with release 0.3.0. The target is never.
- **`world` has not run in time.** On 5 × 8, a third of the 16 × 8 that it is meant for, it took about 10 million quotes a second and
  gave a replay's digests in 63 of 63 windows. But it never worked off the 20 s that it was behind at the start, and every result was marked late.

These were not measured with this release, for lack of machines: `desk` on 64 machines (p99 46 with release 0.3.0, against a target of 25), `hard`
on 64, `world` on 16, 1,000 machines, and a run of an hour.

## Quality in the same runs

| Run | Searchers heard, median / least | Digests equal to a replay's | Largest group matched | Ten groups' size, mean / least | Planted groups shown when due |
|---|---|---|---|---|---|
| `stress` on 5 × 8 | 20 / 20 | 309 of 309 | 8 of 8 | 99.6% / 99.0% | 908 of 908 |
| `stress` on 3 × 4 | 6 / 6 | 313 of 313 | 4 of 4 | 99.8% / 99.7% | 920 of 920 |
| `stress`, a crash | 12 / 0 | 335 of 335 | 4 of 4 | 99.9% / 99.6% | 776 of 776 |
| `market`, three views | 6 / 6 | 310 of 310 | 19 of 20 | 99.6% / 96.1% | 840 of 840 |
| `desk`, eight views | 6 / 6 | 310 of 310 | 20 of 20 | 99.8% / 98.8% | 873 of 873 |

Windows far apart are compared with the same search run 100 times as long on the whole graph, which is not independent.
[The farm](farm.md) has more samples.

## Method

```sh
comove plan --hosts hosts --threshold 0.4 --instruments 40000 --screens 10000 --out plan/cluster.toml
comove up --cluster plan/cluster.toml --host HOST --data DIR             # on each machine
comove gateways found --cluster plan/cluster.toml                        # once
python3 bench/end_to_end --cluster plan/cluster.toml --profile stress --seed 7101 --gen='--tails 6' \
  --lines 3 --links 2 --screens 20 --seconds 310 --warm-up 28 --reference 0 --quality 8 --keep run   # on one more
comove screens --cluster plan/cluster.toml --links 2 --screens 2500 --seconds 300 --warm-up 28   # on four more
```

Rates are skewed, and returns have fat tails: `--tails 4` for `market`, and 6 for the rest. The rule for which views wait
was set after a first run of `market`'s seed; no other seed was used in tuning. `market`'s views are plain, robust market-neutral and emerging. The eight
views add a market-neutral one, a robust one, windows of 60 and 900, and a horizon of 5. Every screen listened
to two publishers. Without `--cluster` the benchmark starts a cluster on this machine, and `--reference N`
recomputes N results in Python.

The machines were AMD EPYC virtual machines of eight cores on shared hosts, with TLS on every link. For "3 × 4" the nodes were
pinned to four of those cores, and the screens ran on the producer's machine. Traffic went through tunnels that use the machines' own cores, and their speeds differ by up
to a factor of two. On other such machines release 0.3.0 had a p99 of 130 at `stress`, so compare rows only within this page.
Each row is one run. Every 4 s the machines' clocks were set to the producer's, since its
error goes straight into the latency.
