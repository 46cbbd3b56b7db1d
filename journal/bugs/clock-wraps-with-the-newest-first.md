# A clock that turns back went unseen if the newest row came first

**Found by** a model, who wrote files with odd clocks. 0.6.0 does it too.

**It showed.** Times of day that pass midnight under one date, or go from 12 to 1 with no PM, were sorted into the wrong order with exit 0. The same rows were refused with the oldest first.

**Cause.** The check left out files that run backwards.

**Fix.** It looks at their steps forward, and names `--row-order newest-first`.

**Cost.** Such a file needs that flag if a symbol's rows are out of order by just so many hours.

**Test.** `test_a_clock_that_turns_back_is_seen_with_the_newest_row_first`.
