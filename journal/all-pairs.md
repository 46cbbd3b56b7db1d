**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# All pairs, at the close

## The problem

In an emerging view a group can turn up anywhere, so rings do not serve it. Release 0.4.0 multiplied all its pairs in 16 bits, filled a bit matrix and searched
that. On one thread the graph took 8.6 ms at 4,000 instruments and 70 at 12,000, and the search 11 and 35 more. Above 10,000 the view waited for the correlators.

A prototype with fixed scales and AVX-512 got the exact graph in 0.9 and 8.2 ms, given the earlier window's whole graph, which cost it 23 and 218 ms before the close.
One core multiplies 410 G bytes a second, so the floor of the scan is 0.4 and 3.5 ms.

All times below were taken while builds and tests ran on the same host. A core then ran at half to all of its speed, so compare only within a row.

## The kernel

A series is split into its share of one common series and a rest, which is rounded with a scale of its own. One number a slot, its *doubt*, bounds the error of every pair
as a product of two, by the Cauchy-Schwarz inequality. The same number can cover the places that have not been multiplied yet, so a sum may stop at any eighth of the window.
The kernel reports only the rare side of the threshold, which lets it serve sparse graphs and [crashes](crash-sweep.md).

| Tried | Outcome |
|---|---|
| One scale for all, as in the prototype | Right for 20 places. For 300 the doubt would be 0.08, and after a crash the one large place leaves the others three bits. Hence own scales and the common series. |
| Own scales for 20 places too, with a cheap test for each patch | 15 ms at 12,000. Only 17% of the samples were in the multiplications: the compiler spilled the sums, and the branch was hard to guess. |
| For up to 32 places: one scale, a pass without branches that lists columns, then the full test of those | 6 to 7 ms. **Kept.** |
| Eight bits everywhere | **A wrong guess.** In `hard` at 4,000 so many pairs are within 0.015 of the threshold that settling them took the choice to 53 ms. |
| The same kernel in 16 bits, when over 1 in 80 of 4,096 sampled pairs are that near | 25 ms there. **Kept,** and the older 16-bit class went. |
| AVX2's byte instruction as it is | It saturates at 8 bits by 8. Moving one side's sign to the other avoids that for one more instruction. |

## The earlier window

We did not make the earlier graph ahead. It would cost 5% of a core at 12,000 and over half of one at 40,000, in every second, and a change of holders would spoil it. Settling each recent edge in the
earlier window is a tenth of that work, but comes after the close: about 5 ms at 12,000. When a tile has many, as in a crash, it is scanned instead.
Moving that window on before the close would save 2 ms more. It needs the tape to hand out the next earlier window, and was not done.

## The search

A thirtieth of the search left the ten groups 2% short in the prototype. The cause is the width of the rows: 30,000 edges in 18 MB. So the slots with fewer neighbours than two thirds of the last
group are peeled off first, which leaves 250 to 800 of 12,000, or 220 of 4,000. If the groups come out smaller than that, it is done again with a lower bar, so maximality holds.

Against the best of all these and a search 100 times as long, in 25 windows each. The first group matched in all but where shown:

| Ten groups, %, for `search_budget_ms` | 0.03 | 0.1 | 0.3 | 1 | 3 | The whole graph, at 3 |
|---|--:|--:|--:|--:|--:|--:|
| Emerging, 12,000 | 97.1 (23) | 97.2 | 98.4 | 99.4 | 99.2 | 96.9 |
| Emerging, 4,000 | 96.9 | 98.1 | 98.5 | 99.1 | 99.1 | 99.5 |
| A window of 60 at 4,000, where nothing peels | 98.1 (24) | 98.3 (21) | 98.2 (8) | 98.9 (24) | 99.3 | 98.8 |
| `hard` at 4,000 | 97.3 (8) | 97.4 (8) | 97.6 (14) | 97.6 (10) | 98.2 (11) | 97.6 (9) |

So a peeled graph gets the share of the work that its slots are of the market, and at least a sixth. A dense one keeps all of it.

## Where it ended

| Graph and search, ms | One thread | Four | The search alone on the whole graph, one thread |
|---|--:|--:|--:|
| Emerging, 4,000 | 6.7 | 3.9 | 10.4 |
| Emerging, 12,000 | 35 | 13 | 41 |

That is several times the prototype's graph. At 12,000 about a third is the search, a fifth the scan, and most of the rest the earlier window and the series that new caps replace.
`build/arena_all_pairs --profile market --tails 4` repeats it, and checks every answer in the correlators' graph.
In 40 windows of a new seed, 91, the first group always matched, and the ten reached 99.3% at 12,000 and 99.1% at 4,000.
