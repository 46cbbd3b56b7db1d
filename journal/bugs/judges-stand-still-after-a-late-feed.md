# Judges stood still for 15 s after a late feed

**Found by** a model that tested release 0.8.0 at the broker's load on 15 machines. The market's line had been late for 261 versions. Ten steps after it was timely again, the main thread of each
of the three judges was busy for 15 s, and 11 or 12 versions were skipped. A market's plain start or return did not show it.

**Cause.** A feed that is later than `max_gap` gives no returns, but its quotes still change prices. So every step had a *gap* for nearly every instrument, and all lost their slots.
Once they had moved often enough again, all got slots within a few steps. For a new holder, `Track::count_moves` looked up its gap in each place of the window, by a binary search that missed the cache:
100,000 slots, 200 places and four tracks. Correlators, a starting judge and a publisher's first question about such a version paid the same.

The first guess, that so few returns link nearly every pair, was wrong. That work is on the front's lane, and took 0.6 s at worst.

**Fix.** A track keeps each instrument's sum of jumps in the window, whether or not it has a slot. A new holder costs one look-up.

    build/arena_crash --profile world --tails 4 --views plain,neutral,emerging --threads 8 --seed 5 --calm --fills --late 261 --window 200 --versions 30

| The main thread, ms | Before | Now |
|---|--:|--:|
| The worst step | 5,696 | 299 |
| The seven steps in which 96% get their slots | 20,150 | 1,235 |
| A step while the feed is late, with 88,000 gaps | 11 | 30 |

The last row is the cost. A step without gaps costs what it did, and no digest depends on gaps.
Merging each place's sorted gaps with the new holders was not built: it would still read all 280 MB of them in each of those steps.

**Test.** `PriceChange.HasTheGapsOfALateFeedThatAreStillInTheWindowWhenItsInstrumentsGetSlots` checks the sums. The old code gave the same answers slowly, so only the benchmark tells the two apart.
