# Release 0.2.0 against the first complete version

The baseline is the first complete version, commit `e691801`. This entry times commit `a3e5a87`
("current") against it on one machine, an otherwise idle 32-core AMD EPYC (Zen 3, AVX2) virtual machine.
Its nodes are those of release 0.2.0.

| Median of three runs | `desk`: baseline | current | `market`: baseline | current |
|---|---|---|---|---|
| Close to screen, p50 | 47.7 ms | 39.2 ms | 157.9 ms | 125.6 ms |
| Close to screen, p99 | 56.7 ms | 45.8 ms | 188.3 ms | 153.4 ms |
| Acknowledgement, p99 | 7.2 ms | **10.1 ms** | 9.4 ms | 9.5 ms |
| Fewest searchers heard, of 8 | 8 | 8 | 4 | 8 |
| Cores used by the nodes | 2.9 | 1.8 | 3.7 | 3.3 |

Latency is 18 to 20% lower, and every current run beat every baseline run. The gateways use a third
less processor time. Both versions meet the targets here: p99 of 100 ms for `desk` and 250 ms for
`market`, and 20 ms for acknowledgements.

Acknowledgements on `desk` are **slower** at p99 in every run, while their p50 is 3.2 to 3.5 ms in both
versions. Searchers run in the batch scheduling class, where the baseline's ran in the idle class, and
a gateway that wakes can wait behind one. In return they are
[still heard on a busy machine](searcher-priority.md). Searchers on machines of their own
cost the gateways nothing.

## Method

```sh
git worktree add ../baseline e691801
git worktree add ../current a3e5a87
for tree in ../baseline ../current; do "$tree/scripts/build"; done
ulimit -n "$(ulimit -Hn)"
flags=(--seconds 40 --seed 80105 --reference 0 --quality 5)
for round in 1 2 3; do
  for tree in ../baseline ../current; do
    python3 "$tree/bench/end_to_end" --profile desk --screens 200 "${flags[@]}"
    python3 "$tree/bench/end_to_end" --profile market --screens 2000 "${flags[@]}"
  done
done
```

Each run starts a fresh cluster of 3 gateways, 2 correlators, 2 relays, 8 searchers, 2 judges and
2 publishers. The feed and the screens run on the same machine. `desk` is 4,000 instruments at 300,000
quotes/s, and `market` is 12,000 at 1 M. No tuning used this seed.

- **The two markets are not identical.** Each version is fed by its own generator. The instruments
  and rates are the same, but the current one plants larger groups (typically 100 members against
  70 on `desk`, and 220 against 130 on `market`), and its `market` graph is somewhat denser.
- The host was short of processors during the baseline's second round.
- A run has 40 windows, so its p99 is set by the slowest one or two.
- A run's market starts from the clock, so runs share a seed but not their exact windows.

## Every run

No result was late, skipped or missing, no two screens disagreed, and a replay of the log gave the
same digest for every window. Times are in ms. "Size" is the members in the ten groups as a share of
what a search with 100 times the effort finds, and "largest" is how often the first group was as large
as that search's; both are over five versions.

| Profile | Version | Round | p50 | p99 | Worst | Ack p99 | Searchers heard: fewest, median | Size: mean, least | Largest |
|---|---|---|---|---|---|---|---|---|---|
| `desk` | baseline | 1 | 47.7 | 55.2 | 56.1 | 7.2 | 8, 8 | 99.7%, 99.4% | 5 |
| | | 2 | 48.3 | 59.5 | 61.0 | 7.5 | 8, 8 | 99.4%, 98.6% | 5 |
| | | 3 | 45.8 | 56.7 | 57.3 | 7.0 | 8, 8 | 99.9%, 99.7% | 5 |
| | current | 1 | 39.2 | 45.8 | 46.9 | 10.0 | 8, 8 | 99.9%, 99.7% | 5 |
| | | 2 | 41.4 | 47.3 | 48.9 | 10.7 | 8, 8 | 99.7%, 99.2% | 5 |
| | | 3 | 38.8 | 43.0 | 43.6 | 10.1 | 8, 8 | 99.8%, 99.5% | 5 |
| `market` | baseline | 1 | 157.9 | 188.3 | 194.6 | 9.4 | 5, 7 | 99.5%, 99.1% | 0 |
| | | 2 | 176.7 | 213.7 | 225.8 | 16.6 | 4, 7 | 99.5%, 99.3% | 0 |
| | | 3 | 145.4 | 170.0 | 179.5 | 9.3 | 4, 8 | 99.5%, 99.2% | 0 |
| | current | 1 | 127.1 | 153.4 | 159.5 | 9.5 | 8, 8 | 99.9%, 99.7% | 5 |
| | | 2 | 125.6 | 152.1 | 158.5 | 9.7 | 8, 8 | 99.8%, 99.6% | 5 |
| | | 3 | 125.5 | 155.8 | 182.0 | 9.2 | 8, 8 | 99.9%, 99.6% | 5 |

The current version showed every planted group at every version in which it was due (80 to 84 cases a
run). So did the baseline on `desk`. On `market` its reports say none of 88 to 90, but the counts cannot be
compared: its plants are smaller, and it counts those too small to rank as missed.

On `market` the graph is ready 76 to 79 ms after the close (93 to 108 at the baseline), which is most
of the latency: this cluster has a single stripe, so one core updates all 72 M pairs.

Cores used by all the nodes of a role, over the three rounds:

| Role | `desk`: baseline | current | `market`: baseline | current |
|---|---|---|---|---|
| Gateways | 0.90 to 1.02 | 0.64 to 0.78 | 1.34 to 1.67 | 0.91 to 0.98 |
| Correlators | 0.02 | 0.02 | 0.15 to 0.17 | 0.13 to 0.14 |
| Relays | 0.01 | 0.01 | 0.03 to 0.04 | 0.02 |
| Searchers | 1.79 to 1.84 | 1.04 to 1.17 | 1.90 to 1.93 | 2.03 to 2.04 |
| Judges | 0.03 to 0.04 | 0.03 | 0.10 to 0.12 | 0.06 |
| Publishers | 0.01 | 0.02 | 0.06 to 0.09 | 0.09 to 0.10 |
