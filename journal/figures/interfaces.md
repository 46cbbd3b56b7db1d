# Commands and clients

All figures are from a shared 32-core AMD EPYC VM. Other jobs kept it at a load of 34 to 84 and could use the
same cores, so the times are rough, and an idle machine's are shorter. [api.md](api.md) has the HTTP requests.

## Small and large inputs

```sh
taskset -c 0-7 python3 bench/interfaces/commands.py
```

| Input | Small | Large |
|---|---|---|
| Market | 200 instruments | 4,000 instruments |
| File and log | 70,000 quotes in 305 versions | 19.2 M quotes in 360 versions |
| Sent from Python | 100 quotes | 2 M quotes |
| Machines for `plan` | 3 | 1,000 |

Each figure is the median of three runs, and includes starting the command. The cluster, with three
gateways and two searchers, shares eight cores with it.

| Job | Small, ms | Large, ms |
|---|--:|--:|
| `plan` | 29 | 81 |
| `gen --out` | 37 | 3,436 |
| `replay FILE` | 788 | 5,881 |
| `export graph FILE` | 40 | 1,525 |
| `up`, until it takes quotes | 164 | 271 |
| `feed`, to the last version's result | 1,346 | 10,473 |
| `status` | 21 | 24 |
| `settings` | 44 | 46 |
| `replay --cluster` | 871 | 4,836 |
| `export quotes` | 64 | 2,833 |
| `export correlations` | 58 | 5,973 |
| `export graph` | 58 | 221 |
| `solve --target 10` on that graph | 21 | 65 |
| `watch`, to the first result | 24 | 30 |
| Python `subscribe`, to the first result | 6 | 6 |
| Python `send`, until durable | 9 | 5,901 |
| Python `send_many`, until durable | 6 | 3,250 |

Python is the slowest way in: `send` stored 340,000 quotes a second, and `send_many` 620,000, in release 0.4.0. Being safe to
interrupt costs `send` about twice that processor time, and `send_many` a fifth more. `feed` goes as
fast as the cluster computes every version. `export correlations` is the slowest way out, at 1.3 M rows a second.

## The demo on two cores

```sh
taskset -c 0,2 scripts/demo
taskset -c 4-7 build/comove screens --cluster demo-data/*/cluster.toml --screens 200 --seconds 60
```

The two cores carry the generator and twelve nodes, one of them a searcher, at the full 300,000 quotes
a second with three views.

| | Two runs, from the better to the worse |
|---|--:|
| From `up` to the first result | 1.8 to 1.9 s |
| Close to groups on the screen, p50 | 139 to 167 ms |
| The same, p99 | 231 to 304 ms |
| Close to the whole result, p50 | 187 to 216 ms |
| The same, p99 | 285 to 309 ms |
| Results late, skipped or missing, of 12,000 | 0 |
| Acknowledgement, p50 | 3.2 to 4.2 ms |
| The same, p99, counting the start | 94 to 95 ms |
| Cores used | 1.06 to 1.16 |
| Memory, proportional set size | 945 to 961 MiB |
