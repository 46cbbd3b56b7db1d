# The farm

## The problem

Each second a new graph must reach hundreds of searchers, and their cliques must reach a judge, in
about 30 ms. Any node may be dead, paused, slow or lying, and that may cost quality but never a version.

A prototype on 64 two-core VMs sent to all and heard from all in 6-11 ms for 16 KB, 8-10 ms for 60 KB
and 36-62 ms for 1 MB. So flips can be sent at every version, and whole graphs cannot. The choices
under Decisions were made by reasoning and checked in the simulator. Two alternatives were built
later: see [flips-or-returns.md](flips-or-returns.md) and [upper-tiers.md](upper-tiers.md).

## Decisions

**The tree follows from the cluster file.** At most `fan_out / 2` roots talk to the correlators and the
judges, so their traffic stops growing with the farm. A searcher prefers a relay on its own host, which
sends each update to that machine once.

**A child keeps dialling its own parent** while it uses a foster parent, and returns when its own sends
a graph. One list of addresses tried in turn is simpler, but children would never go back, and each
failure would leave the tree more lopsided. A relay that is cut off refuses children and drops those it
has. Each node reports a version once and to one parent, so nobody is counted twice.

**Stripes are assembled as routes.** Two copies of a stripe may jump over different versions. Following
one copy and failing over would cost a timeout. Instead every update is an edge from its base to its
version, and a version is complete when each stripe has a route to it through any copies. A copy is
asked for a snapshot only when it stands at a version with no route.

**A stalled reporter is waited for once.** Waiting for every linked child would put each version at the
deadline for as long as one searcher is paused. So a child that missed a deadline is not waited for
until it makes one again. Deadlines shrink down the tree, so that a relay which waited is still on time.

That rule first closed a round as soon as any one searcher was heard, if all the rest had been late.
During a live run, other jobs raised the machine's load above 50 on 32 cores, and results named 0 to 4
of 8 searchers for 14 versions. Starvation explains some of that, but the rule makes it worse: when most
are late, the machine is busy and no node is stalled. A round now closes early only if at most half are
missing. We did not measure the change.

**Late reports are dropped.** A second message for a version would complicate the count, and the
searcher brings what it found to the next version anyway.

**The judge decides in order, and its results queue for the log.** Proposing only the newest would skip
a version whenever an election lasts into the next second. Up to eight drafts wait, and the first is
named afresh each time any judge's result is committed. A draft that would skip a version waits 100 ms
in case another judge has the missing one. The judge jumps only with more than four versions ready.

**Searchers rest** once they have gone without a gain for as long as the last gain took, or a minimum
that grows with the graph. Nothing that we could think of tells a search that has finished from one
that is stuck on a decoy, so `search_duty = 1` turns resting off for markets with buried groups.

## Who gets heard

The first runs on 64 four-core VMs heard 293 of 500 searchers at the desk tier, 74 of 140 at market
and 0 to 2 of 128 at stress, so the judge always waited for its deadline. One machine had not shown
it. There were five causes, which we changed together and so cannot rank.

- **Budgets started at arrival.** Of three searchers on a core, the last read its update several
  milliseconds late and then took its full 15 ms. Every deadline now counts from the moment when a
  root relay had the graph. Wall clocks could not carry that moment, since one machine in that run
  was 19 ms off, and probes would add messages. So each message going down has its sender's monotonic
  clock, and a child takes the offset from the quickest of the last 16. A searcher that is already
  past its deadline repairs its groups and reports them without searching.
- **A searcher that had reported searched on,** in the way of those that had not. It now sleeps until
  the round is over.
- **Relays did not forward first,** though the code said so. A send only starts a write, TLS writes
  16 KB at a time, and the rest waited on the same thread while the relay applied the update. It now
  applies once the links are empty, or after half the search budget.
- **The budgets ignored the graph's size.** At 40,000 instruments applying an update took three times
  the whole budget. Both budgets now grow with the instruments: 1.9 times at 12,000, and 5 times at
  40,000, which leaves half of each tier's target for the way to the screens.
- **Applying was slow.** See [upper-tiers.md](upper-tiers.md).

| 64 VMs, short runs | Heard before | After | From graph to chosen groups, before | After |
|---|---|---|---|---|
| desk before, busy after; 500 searchers | 293 | 500 | 37 ms | 23 ms |
| market, 140 searchers | 74 | 140 | 38 ms | 39 ms |
| stress, 128 searchers | 0-2 | 128 | 52 ms | 86 ms |

Stress is slower on purpose: it now waits for a farm that answers. Choosing the groups was made faster
between the two runs, which is part of the gain.

**Scheduling class.** Searchers first ran in the idle class. Three clusters of four searchers ran side
by side for 22 versions on 32 cores at a load of 95. The idle class was heard 5 times out of 88, the
batch class at nice 5 was heard 32 times, and plain batch 59 times. Batch still never preempts a
gateway when it wakes, so that is the default. Searchers that never rest stay in the idle class.
That has a price in acknowledgements: see [searcher-priority.md](searcher-priority.md).

Not built: a second round for late reports, merged in the idle part of the second. Once nearly all
were on time it had nothing left to gain.

## Measured before that

`comove up --demo` at full desk rate, with two views, 2 relays, 8 searchers and 2 judges, on a 32-core
AMD EPYC VM that other jobs kept at a load of 35 to 56. Means over about 88 versions, for each view:

| | |
|---|---|
| An update, relay to child (snapshots apart) | about 35 KB |
| Applying it: searcher / judge, which also hashes it | 1.3 / 1.2 ms |
| A searcher's arrival to report (budget 15 ms) | 16 ms |
| A searcher's report | 1 message, 0.8 KB |
| The judge's wait for reports | 25 ms |
| Choosing, describing and naming | 7 ms (11 ms on the other judge) |

In the same run a judge, a relay, a correlator and a searcher were each paused for 3 s, and then a judge,
a relay and a correlator were killed. No version was skipped, and during those faults results reached a
screen 44 to 72 ms after their window closed. In the overloaded spell before them the worst was 110 ms.
Half the searchers were missing for two versions when their relay was paused, and for one when it was
killed.

## Known limits

- If the only living copies of two stripes both fall behind and never land on the same version, no
  version is complete until one catches up.
- A searcher's report is cut to 7,000 bytes over all views, stretched like the budgets, by leaving
  out whole cliques. With many views the lower ranks can then depend on the judge's own search.
- Budgets follow the number of instruments, and not the views or the size of an update. During a
  crash at the upper tiers searchers can miss the deadline, and the judge then searches alone.
- Each level of the tree must get a core in turn. With three levels of relays on one machine at a
  load of 73 on 32 cores, the median version heard 11 of 16 searchers. At a load of 29, with two
  searchers to a core, the first four versions heard 0, 4, 8 and 12, and the next 18 heard all 16.
- Every searcher holds the whole graph: 200 MB a view at 40,000 instruments.
- A relay encodes a snapshot on its own thread, between rounds.
