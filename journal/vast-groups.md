# A crash's first group

## The problem

In release 0.3.0 a crash took 1.2 s to enter the window at 40,000 instruments, and about 3 s to leave it on one machine.
Half a billion edges flipped, 95 MB went to each judge twice, and the judge then repaired a group of 18,000 one vertex at
a time, going over all suspects for each.

A prototype ranked instruments by their correlation with the market, where the whole graph's search found 18,318:

| Closest | Missing edges among them | Clique left by dropping whoever misses most |
|--:|--:|--:|
| 18,318 | 384 | 18,067 |
| 20,149 | 13,190 | 18,362 |
| 22,897 | 427,794 | 18,372 |

## Sweeping

The judge goes down that ranking in batches and lists only missing edges, until half a batch misses more than six. It takes
the slot that misses fewest, again and again, and then searches among the few that are contested. On one seed that gave 18,829
where the whole graph gave 18,767, and it stayed about 60 ahead in the following versions.

The same code serves a sudden group of any size, the version at which a crash leaves, and a judge with no leads.

**Our mistake was to sweep at every close.** We had expected 33 ms on eight cores. It took 280, and a version 378 in all, which
was slower than 0.3.0 for the whole five minutes. The kernel was at the hardware's limit.

| To make it cheaper | Why not, or the result |
|---|---|
| Angles alone | They prove 1,454 members (prototype). |
| Half of each product, and Cauchy-Schwarz for the rest | Saves at most 45%, on paper. |
| Eight bits | Twice as fast only with VNNI, and a second copy of every series. |
| The correlators' sketch, on the group's slots | 230 MB, and 2.8 s of processor time to begin, on paper. |
| **List the pairs near the threshold between closes, and bound each slot's drift** | **1,217 to 282 ms of processor time a version** |

The drift is measured from the two rounded series themselves, so the bound holds whatever happened in between: a new holder
of the slot, a new cap, a restart of the ring. A slot that has drifted is simply computed again, and the list is renewed once 1% have.

**Sweeping loses a little on a group of 3,000:** 0.2% against a search in an arena, in 49 of 50 windows, and six times the
search did not help, since the ranking by mean correlation leaves some possible members beyond the sweep. So only groups of 6,000
or more are swept. Release 0.3.0 did not search those either.

## The judge, or the correlators?

`experiments/missing_edges` sets the sweep beside the least that the other design could take: one correlator's stripe of five, and the
listing of missing edges, with no network.

| On one virtual machine of eight cores | As the crash enters | The versions after | Group |
|---|--:|--:|--:|
| The judge sweeps | 117 ms | 112 to 130, before close calls | 19,399 |
| A correlator's stripe, and then listing 19,000 missing edges on one thread | 74 + 17 ms | 12 to 16, + 17 | 19,253 |

So the correlators could be about a quarter quicker at the entry, if a machine ran one stripe alone. Ours run two each, and the list would
still have to cross the network. They would also all have to agree on the ranking and on how far down it to go, which the experiment
simply tells them. **We kept the judge,** which needs nobody, and whose close calls removed the gap in the later versions.

On the running cluster the entry took 606 ms to the screens, of which 454 were up to the choice: far more than this sweep. The
correlators start at 250 ms whatever happens, and then compete with it; the group's returns must also be gathered for its figures,
and its names encoded. We did not get to a profile of that version.

## Leaving

When the crash leaves, the leads are useless. A sweep along the old group's direction gives the natural groups back, and 512
random rows find those that stand apart, since a member's neighbours are nearly a clique. Repair now drops the worse half of
its suspects at a time, so the searches behind cost a few passes over the rows.
