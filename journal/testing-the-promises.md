# Testing the promises

How release 0.4.0 was tested against [its guarantees](../docs/guarantees.md): the layers, the campaigns, what the checker
requires, and the drill. [fault-testing](fault-testing.md) and [simulator](simulator.md) have the reasons.

## The layers

| Layer | Runs | Adds | Command |
|---|---|---|---|
| Simulator | The real roles on a simulated clock, network and disk, from a seed | Power loss, lying searchers, rare orderings, and thousands of mixes of rough lines, changing views of every kind and lost tails | `scripts/simulate FIRST LAST` |
| The log alone | Its replicas in the same simulator | Changes of gateways amid all other faults, with restarts under every version of the cluster file | `scripts/simulate --changes FIRST LAST` |
| Sites | A main log and two [sites](../docs/sites.md) in the same simulator | Cuts, restores of either log, shared symbols and churn, judged against one log that takes the same quotes | `scripts/simulate --sites FIRST LAST` |
| Processes | Secured clusters in network namespaces | Real sockets, TLS, files, signals and clients | `python3 -m pytest tests/faults -rP`, as root |
| Machines | [The drill](#the-drill), or any cluster with faults that you inject | Real disks, power and networks | `scripts/audit` |
| Fuzzers | Each parser, and simulated clusters with hostile callers or garbled farm messages | Input that nobody thought of | `scripts/fuzz TARGET` |

`scripts/test` runs a fixed set of seeds, and the process tests if it is root. `.ci/run` fails if it
cannot run them. Their disks are in memory, so they say nothing about power loss. They print what
each fault cost.

| Campaigns | Load | Faults |
|---|---|---|
| `roles`, `machines`, `disks`, `recovery`, `mixed`, `five`, `inputs`, `procedures` | The `busy` market and 200 screens. Under six cores, `small` and 20, without four scenarios. | Kills, pauses, cuts, damaged and full disks, wrong clocks, bad lines and screens, and the operator's procedures |
| `feeds`, `rough` | Lines 20, 150 and 900 ms behind, with jitter, through the Python and the C++ client | Lost leaders, silent sources, backfill, a line that falls behind, producers killed and resumed, disorder, churn and junk |
| `sites` | Four lines on the main log and two [sites](../docs/sites.md) | A site's leader lost as it seals, old and empty disks, a silent source, a site cut off, a restored main log |
| `twins` | Three lines, each with twins: in Python, as `feed --follow`, and one of each | Each twin killed, paused or stopped, also while the leader or all gateways are killed |
| `views` | Two prompt lines | Views of every kind added, removed and added again, changed windows, 20,000 junk symbols, restarts |
| `changes` | The same | One of five gateways is replaced, running or dead. At each step the others restart with old and new cluster files, and are then parted while both sides are fed. |
| `lone`, `restores` | The same | The end of the log is lost while other nodes run on |

Two longer campaigns are not among the tests. `scripts/audit campaign NAME FOLDER` runs these or any other, as root.
They imitate a loss of power by cutting from each log what had not been synced.

| Campaign | Load | Faults |
|---|---|---|
| `together` | Six lagging lines through both clients, with twins, a site, churn and every kind of view | Most of those above in one record, and changes of views and leaders while all correlators are lost |
| `arenas` | 4,000 instruments through a crash, so that judges use [arenas](../docs/architecture.md#how-groups-are-chosen) | Judges and correlators lost, the latter as the crash begins and for 40 s |

## The checker

The process tests and `scripts/audit` share a recorder and a checker, written in Python from these
pages, with no code from the system. The recorder runs the load, a small line whose every quote and
receipt is noted, bare WebSocket screens on each publisher and view, a lean one that takes groups first, our own clients, and
pollers. Afterwards it reads back the quotes, a replay and the history.

| Promise | The checker requires that |
|---|---|
| Durable | Each line's stored quotes equal its source, with no gap and no repeat, up to what was acknowledged. No refused quote is stored, and no new leader reports fewer than were acknowledged. |
| Replayable | Every live digest, in every view, equals that of `replay --cluster`. |
| True | By correlations recomputed from the export, under the settings of its version, every group is a clique that could take no further member, and every figure of a result is right. For the first result after each fault, every short list and a random sample, the whole graph is recomputed exactly. A group that keeps most of its members keeps its `id`. Moves and events are borne out by the prices, and so are the followers, a chart and the related names of each view's last result. |
| [Sealed by the rules](../spec/sealing.md) | No quote counts before its time or for a sealed window, and none that was acknowledged before a seal is left out of it. No window is sealed before its close, or without a line that is still due its wait. `missing_lines` names each line that provably had not passed, and none that had. |
| Ordered | Each screen's results and skips leave no gap and no overlap, across all its connections. Every skip's reason is borne out by the log, whichever client gave it. |
| Timely or marked | Nothing unmarked is read over 2.1 s after its close, and nothing arrives before it. Bare screens are excused while a fault holds their messages, and `comove screens` during an outage; `watch` and the Python client never are. `age_ms` must always cover what provably came before the message was written. |
| Never stale in disguise | No version is served as current for over a step plus a second, and none while every source is silent. `silent_lines` and the stale reason `no quotes` agree with the log. |
| One answer | All messages for a version are equal but for their age, and equal to each publisher's history. No publisher denies a result that a screen has had. |
| Faithful to the feed | `late_quotes` equals the log's own count for each line over the window. The returns are also computed as from a file, and any window that differs must be marked. Where no line is over 1.5 s behind, no quote may count late at all. |
| [Groups first](../docs/api.md#groups-first) | Early groups are held to all the rows above, also if their graph never comes. They equal those of history, and no publisher denies them once a screen has had them. Each is followed by one message about its graph, and none is `disputed`. `searchers` is 0 while graphs do not come, and only a stream of whole results is stale for `no graph`. |

It does not judge whether a group is the largest, or whether every event that was due is raised.
`tests/faults/test_checker*.py` falsify true records in each of these ways, and the simulator's
`Sabotage` tests do the like for its own checkers.

## The drill

The drill is a fixed timetable of 30 faults and changes for six machines, and lasts 199 s. Three
gateways are killed, paused and cut off, and return with empty and old disks. One is replaced, two are
added, and the five are struck again. Meanwhile views and windows change, producers are killed, and
all gateways but the first delete their old quotes. The load is 2,000 instruments with churn and junk,
on four lines that are 20 to 900 ms behind, through both feed clients and `feed --follow`.

Plan a cluster for three hosts, and give its folder to those, to three spares and to a seventh
machine that records. All need synchronised clocks and the Python packages named below, and the six
need root and `nft`.

```sh
comove plan --hosts hosts --out plan/cluster.toml --instruments 2000 --window 60 --min-moves 10 \
  --threshold 0.55 --view neutral,market_neutral,threshold=0.45 --view own,window=30,threshold=0.7 \
  --view robust,robust --view new,emerging \
  --line load --line tape.near --line tape.piped --line tape.far
flags="--cluster plan/cluster.toml --spares HOST4 HOST5 HOST6 --start UNIX_SECOND"
scripts/audit machine $flags --host HOST --data DIR    # on each of the six
scripts/audit drill run $flags                         # on the seventh; SIGTERM ends it
scripts/audit check run --timeline run/timeline.jsonl
```

Before `--start` and after the timetable you may do what a script cannot, such as cut the power. Then
give the `machine` command again. A result takes about 1 s in the drill, most of it the slowest line's lag.
