# Checking release 0.4.0 from outside

The release adds groups first, a roster that only the log holds, sites and twins. Each came with its own
campaign, written with its code. This entry tells of a check that began from the promises instead, and asked of each
whether anything judged it from what clients sent and got back.

## What the checker did not judge

| Promise | Before | Now |
|---|---|---|
| Early groups are true | They were compared with history, and only whole results were recomputed. A result whose graph never came was judged by nothing, though no judge checks those again either. | They are recomputed like all others, with their names, lines and late quotes. |
| Groups are committed before a screen has them | Only whole results were looked up. | Each publisher is asked for the newest groups that any screen has had. |
| Early groups are never stale in disguise, and their age is honest | Only the mark `late` was checked. | They go through the same checks as whole results, and `/v1/latest?groups_first=true` is polled. |
| Groups go on without the correlators, and say so | The outage lasted 3 s, about as long as a judge waits before it says `unaided`, and nothing was required of it. | It also lasts 8 s. No version may lack groups, and `searchers` must be 0. |
| The reason `no graph` is true | It was judged for skips only. | It is judged for `stale` too. |
| The Python client takes groups first | It was not recorded. | It is. |

Still not judged from outside: the `lag_ms` that a result states, and the error that twins get when they differ.

## The runs

`scripts/audit campaign together` and `arenas` ran in network namespaces, on a machine of 32 cores whose load
average was between 30 and 110. Their times say little. They imitate a loss of power: syncs are stalled, the
size of each log is noted, the cluster runs on for 0.3 s, and the logs are then cut back to that size.

A third record came from three real machines of 4 cores, with a fourth that recorded. It had the `shock` market and plain, market-neutral,
robust and emerging views. The leader's machine lost power, then all three did, all correlators were paused for 12 s, and
machines came back with an empty and with an old disk. Too few machines could be had for the drill.

| Record | Quotes | Whole results | Breaches | Slowest whole result under a single fault |
|---|--:|--:|--:|---|
| Real machines, before the second fix below | 69,941,252 | 881 | 0 | 192 ms |
| `together`, third run | 1,001,750 | 1,286 | 0 | 1,748 ms, with a line 900 ms behind |
| `arenas`, second run | 4,207,972 | 207 | 0 | 587 ms |
| The upgrade from 0.3.0 | 345,381 | 108 | 0 | 1,379 ms, with a line 900 ms behind. The upgrade itself delayed results by up to 4.6 s. |

The first two runs of `together` failed, for the reasons under [wrong guesses](#wrong-guesses), and each missed one time limit.

In the first run of `arenas`, every result that a screen was shown, some 340, was checked against a whole graph that the Python reference computed,
with `scripts/audit check --samples 1000`. An arena held about 2,200 of the 4,000 instruments. Of those results, 122 never got a graph from the cluster. The largest group had up to 2,956 members.
The plain view's groups had 99.9% as many members as those of a replay, with or without the correlators.
The worst version had 94.6%, and was the one in which the crash left the window.

## What was found

**A node of the new release could spoil an old log.** The changelog's steps stop every machine first, and by
those the upgrade kept every promise under 0.3.0's own clients and checker. But the first step installs the program, and from then on a machine
that restarts comes back new. We tried that.

- A new judge proposed early results to an old leader, which ignored the field that says so and stored them as whole.
  Screens got 10 results with no edges and a digest of 0.
- Where the gateways had ever been changed, a new one needed no founding, joined and was elected. The old ones then crashed on its records, again and again.

Callers that write to the log now give protocol 2, which 0.3.0 refuses, and a new gateway refuses an old replica.
Raising the protocol for everybody would have been simpler, but would have shut out the old producers and screens.

**A whole result could overtake an earlier graph.** A publisher had a version's groups and lost the gateways. When they came back,
it was greeted with a later whole result while it was still fetching the earlier graph. It took that as the sign that the graph would never come,
and skipped the version as `not kept`, though history had it whole. This happened once, in `recovery`.
A follower now holds a final result back until the graphs before it have been fetched.

**The replay of 0.3.0 refuses an upgraded cluster's records.** The changelog had said that all old clients work.

Reading the founding, twins, the result book, sites, the judge, the closing of groups and the error bound of rounded series found nothing.

## Wrong guesses

- Several runs showed results that were read over 2.1 s after their close and not marked. In `together`, each fell in a
  stall of the recorder itself, which shows as a gap of 0.2 to 0.9 s in its notes of the tape. In the heavy campaigns they came in
  a few bursts, nearly all at the crowd of screens. No limit was changed, so such runs fail on a starved machine.
- The first check of `no graph` compared the reason with the `last_version` beside it. Our clients give a publisher's
  reason with a version of their own, which after a restore can be ahead of the log. Only a publisher's own messages are judged so.
- A run seemed to have stored a quote that was never sent. The junk symbols of a tape lacked its prefix, and were taken for the generator's.

## The repeat

The runs were repeated on 10939b5, side by side, at a load average of 16 to 59. No promise was broken, but two runs failed, as told below.
Later changes to the judge and its arenas are not covered.

| Record | Quotes | Whole results | Breaches | Slowest whole result under a single fault |
|---|--:|--:|--:|---|
| `together` | 1,171,426 | 1,586 | 0 | 1,692 ms, with a line 3 s behind. Otherwise 1,256 ms, with one 900 ms behind. |
| Its replacement of a gateway, alone and on 6 cores | 202,597 | 188 | 0 | It has no single fault. |
| `arenas`, also checked with `--samples 200` | 4,144,248 | 201 | 0 | 346 ms |
| The upgrade from 0.3.0 | 333,062 | 104 | 0 | 1,062 ms, with a line 900 ms behind. The upgrade itself delayed results by up to 4.1 s. |
| The same, after a change of gateways and with one that came back new too early | 424,263 | 136 | 0 | 1,014 ms, and 2.8 s for the upgrade |

Every time limit was met. The gateway that came back too early stayed out of the old log until the others were upgraded. The examples of 0.3.0 all ran on the upgraded folder.

| Simulator | Seeds | Failures |
|---|---|--:|
| The whole cluster, 14 scenarios a seed | 5000 to 5199 | 1 |
| `--sites` | 5000 to 5099 | 0 |
| `--changes` | 300000 to 314739; time ran out before 319999 | 0 |

**`together` failed, it seems through the way it was started.** In its replacement of a gateway, the newcomer had no seat after 60 s.
The leaver had just been elected, so we first suspected its hand-over, and then the empty and old disks before it. Four runs that forced
the first, two of them also the second, all gave the seat. The record also spoke against a fault of the leader: no seat was given after every gateway had restarted.
That left the command. The scenario pauses `comove gateways replace` for 7 s, and just then the shell that had started the campaign in the background ended.
Its paused processes then get SIGHUP, while the others run on. We saw that with 12 such commands and with a plain `sleep`. For the failed run
it is inferred from the times, since the scenario does not report how the command ended. Run in the foreground, the scenario passed.
The whole campaign was not run again.

**Seed 5179 of `TwinProducers.BreakNoPromiseUnderAnyFaults` fails, and still does.** Its checker finds no breach. The test also requires that
no quote has waited 1 s for its receipt at the end, and one had waited 1.003 s. The last fault cut the power of all five gateways at 30.628 s, and the test ended
exactly 1 s later: `Scenario::settle` saw every node ready, and judged the latency of versions from before that fault. Sealing went on at 32.142 s,
and both lines catch up if the run is continued. So `settle` can return before the producers have recovered. It should judge only versions
that close after the last fault. The test is unchanged, and the seed is not among those that `scripts/test` runs.
