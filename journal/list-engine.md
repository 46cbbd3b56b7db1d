# The engine of list views

## The problem

A firm wants 1,000 views over lists of 20 to 2,000 symbols, and a view of 250 names cost 11 ms on every judge. A prototype
answered the thousand in 0.3 s of one core after the close and 0.4 s before it. But it had no digests, figures, ids or events,
no hours of a list's own, and only AVX-512.

## Whose series?

| Option | For | Against |
|---|---|---|
| One set of series for each window and kind, shared by its views, as in the prototype | The work for each symbol is done once. At 4,000 instruments that is 72,000 series in place of 320,000. | At 40,000 instruments and ten judges, hardly a series is shared. Users choose the windows, so the sets are unbounded. A list with its own hours shares nothing. A view's cost depends on its neighbours. |
| **A small tape for each list** (`view/list_tape`) | Everything after it is the whole market's code, on a window whose slots are the list's positions. Costs add up, so they can be admitted and placed. | It repeats the work for each symbol, and holds 10 bytes for each of its places. |

The first was weighed by arithmetic and not built. Only the market's return is shared, once for each horizon and robustness.
The graph is `KnownSeries` with the products of all pairs stored, and not only the near ones: lists are often dense.

## A list's own hours

The market's rule for after hours remembers 300 open versions. A list cannot have such a memory, since a judge that takes it
over must find the same window from the tape alone. So the rule has none: 2% of the list moves, or 20 symbols, or all that move at all.
The last clause makes a list of all symbols equal to the market. "Any symbol moves" was rejected, because one name with other hours would keep a list open.

A window of the list's own places can reach beyond the tape. It then forgets what the tape forgets, by being made afresh.
`list_reach` lets the operator keep enough.

## Choosing the groups

The prototype's exact search became `search/prove`, with rows of a fixed width. It packs its core by turning squares of bits,
which needs no byte shuffles. `Ranking` still settles ties and the order, but one rank at a time: otherwise each gain would rank all the lower groups again.
The prototype's walk of swaps was left out, and the phased local search takes each rank that is not proven. No state is kept,
so two judges with the same last result propose the same groups.

## Events from the last result alone

`find_events` reads 120 outlines, which by arithmetic is up to 600 KB for each view, and a judge that takes over has none of them. So a list's result
carries 13 small counters for each group (`events/spells`), beside the watched groups that results had already. The evidence itself is read from the tape as a view starts.
That makes two sets of rules, which one test holds together on a planted group. The whole market's could move to the counters too, but old results would still need the outlines.

## What it costs

All runs were on a machine with more work than cores, so they vary by half. [The figures](figures/lists.md) miss the goal:
2.4 s a version, where the prototype took 0.86 s beside it, and the goal is 1.5 s. I had guessed 1.6 s.

Building a track's places in one pass, and not by sliding, and reading the evidence with the window and not after it, together took the start of the thousand views from 18 s to 8.5 s.
Packing columns a cache line at a time took that function from 3.3% of the samples to 2.3%.

The profile of a whole run is flat. Products are 15% of it, the exact search 9%, `malloc` and `free` 11%, and reading and rounding the series 6%. What to try next, none of it measured:

- Results hold members as text, so each is allocated for the result, for its elders and again for packing, which then looks it up. Keep positions from the search to the log.
- Skip the exact search of the lower ranks where the first is unproven, as the prototype does. A list of 2,000 takes 15 ms after the close, and 4 there.
- Share the rounded series among one judge's views that have the same window and the market's hours. That also saves most of the 2.2 GB.

The first estimate, made from the prototype's times, was half of what was measured. It is now fitted to 14 shapes.
