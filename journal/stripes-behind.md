# The stripes, now that they come second

All runs here are `stress` with fat tails and 200 screens, on the same five virtual machines of eight cores, with TLS. Each is a single run.

## Would a better-ordered graph have done as well as arenas?

In release 0.3.0 both copies of every stripe started at the close, and fought for the same cores. The cheap cure was to
let the second copy wait. `experiments/staggered_stripes` is a patch that makes every view wait for its graph, and starts
the second copy 150 ms late. It has this release's other gains, such as the seal without grace.

| 68 windows, one seed | Groups: p50 / p99 / worst | Whole result: p50 / p99 |
|---|---|---|
| Staggered stripes | 77 / 92 / 96 | 81 / 97 |
| Arenas | 61 / 88 / 91 | 86 / 117 |

**That is much closer than we expected.** Arenas are 16 ms sooner at the median and 4 at the 99th percentile, and their whole results are later.
Their many short stages suffer more from a busy host than one long stage does. We did not build applying stripes as they
arrive; applying took 11 to 12 ms in release 0.3.0, so it could have closed most of the gap at the median.

We kept arenas for what this table does not show:

- A lost first copy would cost the staggered design its 150 ms, by construction. With arenas no group waits for a correlator.
- A crash enters in 606 ms, while its graph takes 1,468. It leaves in 187, against 1,056.
- Groups go on with no correlator at all.
- The judge's time hardly grows with the market: 57 ms against 49 for 100,000 instruments against 40,000, on one slow machine
  where the whole graph went from 122 ms to 565.

On three machines of four cores at 12,000 instruments, the judge was the slower for two kinds of view, and we gave both back to the correlators:

| | Chosen by the judge alone, median | Then |
|---|--:|---|
| Emerging, from all 72 million pairs | 103 ms, against 78 in release 0.3.0 | Waits for its graph |
| A natural first group of about 1,000, in an arena | 108 ms; about 85 with one view at a time | Waits for its graph: about 90, and the group is no longer a member short |

## Does a stripe still need its twin?

A twin doubles the correlators' work and memory: 3.3 GB and 1.6 cores in all at this size. One copy needs only a cluster file
that lists each stripe once. We killed a whole machine for a second, every five seconds.

| | Kills | Groups: worst | Versions that never got their graph | Whole result: worst |
|---|--:|--:|--:|--:|
| Twins | 20 | 225 ms | 0 of 117 | 258 ms |
| One copy, rebuilt on restart | 8 | 154 ms | 12 of 51 | 1,362 ms |

The groups do not care. But with one copy every kill cost one or two versions their edges and digest for good, and a machine that
stays away would stop them altogether, since no other takes its stripe over. **We kept the twins.**

## Keeping out of the way

On a shared machine a correlator now waits until the version's result is committed, and 60 ms more for the screens. We
began with 20, but writing to 2,000 screens takes 50 ms through these machines' tunnels. The longer wait did not measurably
help the screens, whose network was the limit, and makes whole results 40 ms later there. We kept it for networks that are not.

## Where we are slower than before

With several views on three machines of four cores, the slowest view is later than in release 0.3.0 on the same machines and seeds. We found this
last, because we had tuned on one view of 40,000 instruments, and on a machine with cores to spare.

| p50 / p99, ms | Release 0.3.0 | Now | Two judges | No spinning under eight cores |
|---|--:|--:|--:|--:|
| `market`, three views | 117 / 159 | 161 / 225 | 181 / 247 | No better |
| `desk`, eight views | 124 / 156 | 167 / 219 | | 215 / 302 |

We guessed that the judge's spinning hands took cores from the others. Letting them sleep did not help, so we dropped it; these are single runs, and the hosts'
noise may hide a small gain. The cause is not established. The next thing to try is to skip the arena where a view's whole graph is as cheap, as it is at 4,000
instruments, so that those pairs are computed once.

Reading the judge gave two more suspects, neither measured. It chooses one view at a time (`Judge::has_room`), so the last of eight ends at 132 ms where the first
ends at 43. And a finished view starts to prepare its next arena 100 ms after the step (`kPrepareDelay`), on the same threads, while the last views are still being chosen.
