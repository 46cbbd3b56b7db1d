# Saying why a version has no result

## The problem

A skip had one true reason at most. A result named only the newest run of empty versions before it, so
a jump over two nights called the first `pipeline behind`. So was a view's absence, and so were the
versions before a cluster's first quote. History said nothing at all: a range that had been jumped
over or deleted gave an empty list of events, which reads as a quiet afternoon.

## Who knows the reason

| Option | Why not, or why |
|---|---|
| The judge adds more runs, and the end of an absence | This was the first plan, and a field was added for it. But a judge that restarts or falls behind reads only its window, so it is ignorant in just the cases that make long gaps. |
| The publisher reads the steps of each gap | Exact, but a result would wait for a query, and every publisher would read the same steps to learn only their versions. |
| The leader looks in the log's index | No new state. The log offers only the first key of a stream from memory, and an index knows nothing of views. |
| **The ledger keeps the gaps, and the leader writes them into the result** | The ledger sees every step and is in every checkpoint. All readers get one answer with no query. |

The ledger keeps 4,096 gaps. Sparse data that is fed as history and not computed can have more between
two results; the oldest are then called jumped over, as the manual says.

One function, `Lineage::gap_from`, now explains a missing version from the first result after it, for
the stream and for history. Whatever lies at or before that result's `follows` had a result, so it is
`not kept` on the stream and `deleted` in history.

## A feed that runs and has no quotes

Such versions are sealed and get results, which must not be shown. Keeping them in the channel and
passing over them would let a silence of 64 steps push out everything else, and a screen would then be
told `not kept`. Instead each is folded into the gap before the next real result, so a night costs one
run.

## A screen that was away for long

A publisher explained a version by the next result that it kept, and it keeps 64. So a screen that returned later was told `not kept` of a night, a jump or a
stretch without graphs, and was never told of the graphs that it had been waiting for. The simulator's checker excused both after 64 results.

| Option | Why not, or why |
|---|---|
| The publisher remembers the gaps of the results that it drops | One that has just started knows none, and two publishers would give two reasons. |
| It reads history when such a screen comes | Exact, but a day is 86,400 whole results to read for a few gaps, while the screen waits. |
| **The ledger keeps each view's last 4,096 gaps, and a publisher gets them with each `Head`** | No query and no wait. The publisher adds to them with the same code as results come. |

That list replaced the publisher's own list of missing graphs. `not kept` now means that history has the result.

An awaited graph that is no longer kept needed a message that earlier clients understand, and they know only a graph or `graph_missing`. So it is the
latter, with `not_kept` where history has the graph. Keeping the graphs too would cost 100 bytes a version in every checkpoint, for a screen that can ask.

## What retention leaves

A result outlives the oldest steps of its window by one window's length, which is why events in the
demo opened empty panels. `/v1/range` therefore has two beginnings. The second would be the first kept
step plus the reach, except that a window in trading time reaches over nights. So it is found by
bisection, which begins at that guess and usually ends with it. The queries ask for one record each;
before, the smallest answer to "what is your first result" was a page of 1 MiB from every gateway.
