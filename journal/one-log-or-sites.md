# One log, sites, or quorum lines

## The problem

In 0.3.0 every quote passed through one thread, which stopped at 3.5 to 6 million a second however many machines there were.
There are now three answers to that. Two are in the product, and one is a prototype.

| | [One log](one-log-rate.md), with more threads | [Sites](sites.md) | [Quorum lines](leader-or-quorum.md) |
|---|---|---|---|
| What it changes | Only ordering stays on the leader's loop | Several logs feed one | No leader: producers write to all replicas |
| Highest rate seen | 15.9 M/s on 3 machines of 8 cores | 30 M/s on four sites that shared 6 machines of 8 cores; 19 M/s on one site | 20 M/s on 3 machines of 8 cores |
| Acknowledged at 10 M/s, p99 | 72 to 76 ms, before later work on the tail | Each site is one log. At 7.5 M/s each, 12 to 260 ms, by line and run | 13 to 14 ms in two runs of three, and 113 in the other |
| More machines take more | No | Four sites kept up with 30 M/s. Growth at the limit is not shown | With more groups, which need a cut across them that was never built |
| A distant producer waits for | The round trip | Its own site: p99 4 to 7 ms, up to 200 ms from the main log | The round trip |
| Close to step at 100,000 instruments | One seal | Two: 41 to 79 ms. At 4,000, 4 ms more than one log | 58 to 68 ms |
| A machine is lost | An election, which producers see | The same, for that site's lines alone. The seal was at most 27 ms later after a kill or pause, and 120 after a cut | Nothing shows |
| The producer sends | Each quote once | Each quote once | Each quote three times, packed: twice the bytes |
| New consensus | None | None | Some 5,000 lines to finish |
| New code | | About 1,500 lines | 1,400 for the prototype |
| Producers of 0.3.0 | Gain unchanged | Need the new client to find a site | Gain nothing |

The columns come from different machines and days, so only large differences mean anything.

## One loaded machine, and then six

We could not get separate machines while sites were built, so the first figures came from one machine at a load of 40 to 120, with the logs in memory.
[The present ones](figures/sites.md) are from six. We had wanted nineteen.

| | One loaded machine | Six machines |
|---|---|---|
| Taken by one, two and four sites, of 7.5, 15 and 30 M/s | 7.5, 14.5, 16.5 | All |
| One site: acknowledged, p50 / p99 ms | 5.8 / 160 | 8.9 / 149 and 6.6 / 30 |
| No site, the same | 174 / 1,028 | 6.8 / 11 and 8.3 / 176 |
| One site past its limit, M/s | 11 | 19 |
| Close to the main log's seal at 100,000 instruments, mean ms | 63 to 87 | 70 and 41; with two sites 41 and 55; with four 79 and 48 |
| No distance: groups, median / worst ms | 120 / 156 | 32 / 41 |
| Round trips of 0, 80 and 200 ms: groups | 228 / 282 | 127 / 135 |
| The same: acknowledged at each site, p99 | 44, 44, 144 | 6.5, 6.3, 4.0 |
| A site cut off: groups of the first version, and of the rest | 595, then 47 / 88 | 578, then 29 / 35 |
| A leader killed or paused: sealed, and groups | 9 / 47, and 77 / 179 | 8 / 35, and 38 / 65 |

The misses of distance, kills and pauses were the load's. Three things remain: the tail of acknowledgements at high rates, growth at the limit, and a machine that is cut off.

For the tail we first blamed the disks. With the logs in memory, one, two and four sites had a p99 of 235, 176 and 221 ms at their worst lines, so it was not they. Nor did a thread that slept 2 ms
at a time ever wake 20 ms late. A UDP probe then found round trips of 100 to 300 ms between the machines in each run that it watched, with or without sites. The run with
one such second had a p99 of 30 ms, and those with 7 to 11 had 176 to 243. So these machines cannot show a p99 of 20 ms at these rates, nor rule it out.

## The choice

**One log stays the default.** It has one seal and one backup, and takes the largest market that we generate. `plan` makes sites only
beyond 8 million quotes a second, or for hosts in several places.

**Sites are how the rate grows, and the only one of the three that helps with distance.** They rest on the fact that everything behind the log needs one price for
each instrument and version: at `world` that is 1 MB a second from a feed that stores 49. They add no agreement of their own, so an old disk, a lost tail or a change
of gateways at a site is handled by code that the simulator has long been through.

**Quorum lines stays an experiment.** It is still the best at hiding a fault and has the best tail. But what it gains is seen only by
producers, and a second consensus protocol is the riskiest code that we could add.

## What we guessed wrong

- **The cost in time at 100,000 instruments.** We estimated 10 to 20 ms, and 3 ms at 4,000. The second held. The first is about 40 ms, and we long had the wrong cause for it.
  We saw 87 ms, and blamed the main log's look-up of every symbol by name, the largest item in its profile. That was only 12 ms, and fetching each name's place in the table ahead made it 7.
  A profile by time since the close showed the site's loop busy for 55 ms, much of it copying strings. The benchmark had planned its cluster for 12,000 instruments, so most of the 100,000
  had no slot, and every seal of both logs listed them by name. Planned for 100,000, the same machine, by then at a load of 26, gave 39 ms, and acknowledged at p99 19 ms. A real cluster that is too small for its market pays that too.
  A table of symbols for each site would save most of the remaining 7 ms, which is not worth state that must survive every reconnection.
- **That pushing back is fair.** Offered 40 million a second on eight lines, a site acknowledged two lines in 50 ms at the median and four in 20 s, and passed nothing up meanwhile. The leader resumed
  its connections in the order in which they had come, so the first took all the room each time. Now the one that uses up the room goes last. All eight then waited 7 to 9 s, and versions went on being sealed. This was a fault of any log, and not only of a site.
- **That the main log has little to do.** It has, while feeds are live. But sites swallow history much faster than it can seal, so many versions fall
  due at once. With 200 versions of 100,000 instruments from three sites, its lead changed 10 to 13 times in four runs. With no sites it did not change. Taking the
  parts in turns made no difference. Ending the leader's turn after each large seal brought it to 2 and 4 changes, though the machine's load had also halved by then.
  The limit of sixteen seals a turn had been chosen for small markets.
- **That a site could seal alone.** [It cannot](sites.md#3-who-waits-for-whom), if it is to give what one log gives.
