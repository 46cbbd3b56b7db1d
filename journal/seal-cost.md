**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# From the closing batch to a step

A seal lies between a window's close and everything else. Release 0.4.0 took 1.4 to 2.2 ms for it at 40,000 instruments, by the
machine's load, and 0.10 to 0.24 at 4,000 (`bench_quotes`). Each gateway's loop then spent 1 to 2 ms on applying the committed seal,
just when the result was due. The floor is one pass over two arrays of 32 bytes an instrument, with a division for each: about 0.3 ms, and 0.05.

## What was in the way

A seal made eleven passes: it copied the open prices into a list, took them into the listings, computed returns, aged the counters, counted
the moves, looked for slots to vacate, wrote the returns, looked for quiet instruments, for vacant slots, for instruments to delist, and wrote the trail.
The step was then sized three times and encoded twice, by the library, whose varints cost a mispredicted branch each.

| Change | Why it is exact |
|---|---|
| One pass takes a price and makes its return | A tick that is still in its place is its symbol's last. Only displaced ones need a second look. |
| Quiet instruments are listed after the previous seal | Times only rise, so at the close only that list and new listings can be quiet. |
| Delisting looks only at the quiet | A tick is older than the version that it counted for, so one that is due is quiet. |
| Counters are aged, and slots vacated, only if one can have fallen | Both keep a bound that is not saved, and start with none. |
| The trail and the release of symbols come after the step has gone to the judge | Only the record has them. The step's size still counts as the book made it, before the lines' reports. |
| The closing batch is packed after the step has gone | It keeps its place in the log. |
| The step is encoded once, with `wire/varints` for the returns | Fields may come in any order. |
| Messages live in an arena, and moves are sorted by digits | |
| A loop parses only a committed seal's outline | The lane that checks the seal parses the rest. |

Logs of formats 1 to 3 replay to the same steps, which each gateway checks at every seal.

## Wrong guesses

- We took the passes for the cost. That holds when every instrument has a slot. In a market's first minutes, or a thin one, thousands of movers have none, and a step spells
  each by name. Then `malloc` in a cold, fragmented heap was the largest part, and a comparison sort of those moves the next. One run of the benchmark got slower after
  the passes were merged, which is how we found it. Hence the arena.
- We thought of drafting the returns a few milliseconds before the close, and mending only what had changed. At 3 M quotes a second, 5 ms touch a third of the instruments, at random,
  which costs more than one pass in order.

## A result on its way through the leader

A proposal's 3,000 names were copied twice before they were encoded for the log. The leader now encodes them where they lie, appends, and makes its copies afterwards.

## What is left

To the encoded step now takes 0.62 to 0.69 ms at 40,000 instruments and 0.08 to 0.11 at 4,000, beside 1.6 to 1.9 and 0.11 to 0.19 for 0.4.0's whole seal in the same minutes.
The rest of the seal takes 0.31 and 0.03. The old benchmark thinned the quotes to two an instrument, so its steps spelled more names, and the gain at 40,000 is overstated by those.

The merged pass takes about 60 instructions an instrument, a fifth of its time goes to ticks that the next window has displaced, and its arrays come from memory when other
processes share the cache. Columns in place of structures, with the division in vectors of doubles and an exact correction, should halve it. That was not built.
