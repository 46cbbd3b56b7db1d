# One log, sites, or quorum lines

## The problem

In 0.3.0 every quote passed through one thread, which stopped at 3.5 to 6 million a second however many machines there were.
There are now three answers to that. Two are in the product, and one is a prototype.

| | [One log](one-log-rate.md), with more threads | [Sites](sites.md) | [Quorum lines](leader-or-quorum.md) |
|---|---|---|---|
| What it changes | Only ordering stays on the leader's loop | Several logs feed one | No leader: producers write to all replicas |
| Highest rate seen | 15.9 M/s on 3 machines of 8 cores | 16.5 M/s on four sites, all on one loaded machine | 20 M/s on 3 machines of 8 cores |
| Acknowledged at 10 M/s, p99 | 72 to 76 ms, before later work on the tail | Each site is one log | 13 to 14 ms in two runs of three, and 113 in the other |
| More machines take more | No | By design; not shown on real machines | With more groups, which need a cut across them that was never built |
| A distant producer waits for | The round trip | Its own site: 4 ms at the median, 200 ms from the main log | The round trip |
| Close to step at 100,000 instruments | One seal | Two: 63 to 87 ms on a loaded machine. At 4,000, 4 ms more than one log | 58 to 68 ms |
| A machine is lost | An election, which producers see | The same, for that site's lines alone. The seal was at most 38 ms later | Nothing shows |
| The producer sends | Each quote once | Each quote once | Each quote three times, packed: twice the bytes |
| New consensus | None | None | Some 5,000 lines to finish |
| New code | | About 1,500 lines | 1,400 for the prototype |
| Producers of 0.3.0 | Gain unchanged | Need the new client to find a site | Gain nothing |

The columns come from different machines and days, so only large differences mean anything. We could not get separate machines
while sites were built. [Their figures](../docs/performance/sites.md) are from one machine at a load of 40 to 120, and the trial of four sites measured that
machine and not the design.

## The choice

**One log stays the default.** It has one seal and one backup, and takes the largest market that we generate. `plan` makes sites only
beyond 8 million quotes a second, or for hosts in several places.

**Sites are how the rate grows, and the only one of the three that helps with distance.** They rest on the fact that everything behind the log needs one price for
each instrument and version: at `world` that is 1 MB a second from a feed that stores 49. They add no agreement of their own, so an old disk, a lost tail or a change
of gateways at a site is handled by code that the simulator has long been through.

**Quorum lines stays an experiment.** It is still the best at hiding a fault and has the best tail. But what it gains is seen only by
producers, and a second consensus protocol is the riskiest code that we could add.

## What we guessed wrong

- **The cost in time at 100,000 instruments.** We estimated 10 to 20 ms, and 3 ms at 4,000. The second held. The first we have not seen: the site seals, and
  then the main log's leader finds every symbol by name on its loop, which was the largest single item in its profile. A table of symbols for each site
  would remove that, at the price of state that must survive every reconnection.
- **That the main log has little to do.** It has, while feeds are live. But sites swallow history much faster than it can seal, so many versions fall
  due at once. With 200 versions of 100,000 instruments from three sites, its lead changed 10 to 13 times in four runs. With no sites it did not change. Taking the
  parts in turns made no difference. Ending the leader's turn after each large seal brought it to 2 and 4 changes, though the machine's load had also halved by then.
  The limit of sixteen seals a turn had been chosen for small markets.
- **That a site could seal alone.** [It cannot](sites.md#3-who-waits-for-whom), if it is to give what one log gives.
