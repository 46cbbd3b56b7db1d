# One owner for a view, and names for windows

## The problem, and how we knew

Four faults of release 0.2.0 looked unrelated.

- A view that was added, replaced by seven other names in turn and added again stayed stale for good,
  through restarts, while `status` said ready.
- A removed view kept its memory on every node, and took a share of each searcher's report.
- A correlator that outlived a lost log tail got 127 groups in 22 results published that were not
  cliques.
- `replay --cluster` left out every version after a window was lengthened under retention, and exited
  with 0.

Reading the code gave them one cause: nothing owned a view, and nothing owned the question of what a
node's state was built from. Each role kept a table of eight views and evicted the one with the oldest
version, as a guess at which had left the settings. A new view has version 0, so it was the next to be
evicted. The judge and replay each had their own code from the graph on, and replay had its own,
different, idea of when a window is whole. A stripe said only which version it was for.

## What we built

`Tape` makes and destroys each view's windows from the settings in the step. `Stripe` turns a window
into flips. `Round` takes a window and its flips and gives the groups, and both the judge and replay
call it. The roles keep links, deadlines and threads. Nodes that read no log (relays, searchers) get
the list of views in force with every piece of a graph.

## Telling two histories apart

A log can lose its tail: a lone gateway with a damaged open segment, or a restore from a backup. It then
gives the same versions other contents. We weighed three ways to cope.

| Option | Why not, or why |
|---|---|
| An epoch in the log, raised after a loss | A restored log does not know that it was restored. |
| A hash chain through the steps | It catches a step that does not follow, but not a log that has gone back and stays quiet, and it needs new state in every checkpoint. It says nothing of lost results or settings. |
| **Name each window, and check each new link** | Two independent guards, with no stored state. |

The first guard is `Window::id()`, a hash of the returns, the holders of the slots and the view's
definition. Every stripe update names the window that it leads to and the one that it starts from, and
`Assembly` routes over (version, id) pairs. So even a correlator that never notices cannot get a wrong
graph past a judge. The simulator's sabotage that feeds the correlators other returns stopped biting the
moment this landed, and had to be changed to deceive the judges too.

That guard alone is not enough. If the judge and the correlators all outlive the loss, they agree with
each other, and publish a true clique of a graph that the log cannot reproduce. So the second guard asks
the log. A tail can only be lost while its gateways are down, and that closes every link to them. A
follower therefore trusts a new link only after it has read back the newest step and results that it
has seen, and compared their time stamps. Links that stayed open go on delivering meanwhile, so a single
gateway's restart costs no time.

Our first idea was to compare the gateway's head with our newest version, and drop everything if we were
ahead. That is wrong both ways: a healthy follower gateway is often behind, and a restored log under a
live feed is ahead again within a second. Our second was to skip the check while another link is still
open. A link to a machine without power looks open for 1.5 s, so we check always.

## Slots without copying the window

Instruments now earn a slot by moving, and slots change hands. An instrument that gets one already has
some 20 returns in the window, and those without one still count in the market and in the digest.

| Option | Cost |
|---|---|
| Keep slices by slot, and patch them when a slot changes | Slices are shared with windows on other threads, so each patch is a copy: up to 48 MB a step at 40,000 instruments. Every operation needs a second form for the instruments without a slot. Estimated, not built. |
| **Keep slices by a column of the tape's own, and give each window a map from slot to column** | One more load for each return read. Nothing is ever patched. |

A burst of junk that moves would leave the next real listing in column 104,001, and every later slice that
long. So a slice keeps its lower columns as an array and the rest as a sorted list.

The sums of a slot with a new holder are recomputed as one more band of the rebuild kernel. We did not
plan it, but a robust view needs exactly the same thing when an instrument's cap changes, so that came
free. A graph never shrinks in place: a window with fewer slots starts the view afresh from a snapshot.

## What went wrong on the way

- Dropping a view's sums gave no memory back. The bands are below the allocator's threshold for
  mapping, so it kept them. The test that reads the correlator's resident size showed it, and a node now
  trims its heap after it drops a view.
- We first had the judge work out why versions were missing (silences, a view's absence). A judge that
  has just restarted cannot know. The leader sees every step, so it now stamps the gaps on each result.
- A node that started in the middle of browsable history filled its window and computed only the newest
  step, which left up to 24 versions without a result. A test with real processes failed now and then,
  and the simulator showed it on its first seed. Such a node now starts that much further back.
