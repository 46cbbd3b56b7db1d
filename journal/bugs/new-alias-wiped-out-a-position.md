# A new alias wiped out a position

**Found by** a model that tested 0.8.0 from outside.

**How it showed.** A book had been mended with `A0=5000000 A0.N=0`. The operator then made `A0.N` an alias of `A0`, and the position was gone, in past gains too.

**Cause.** Each read applied today's aliases to stored changes, and let an instrument's last change win, which was the 0. Folds then stored the result.

**Fix.** A book keeps a position for each spelling, and aliases only say which add up. Whoever sets an instrument writes a 0 for each other spelling that the book has, and marks the
change `is_by_spelling`. Folds keep spellings as they are.

Reading all old changes by spelling was the first plan. It would have doubled positions that 0.8.0 had rightly replaced under an alias. So in an unmarked change a symbol still ends its aliases,
but an alias ends only itself: one can only have been stored before it was an alias.
That still lost a position in a book of format 7 that held both spellings, as a model that tested the fix showed. But an entry counts its positions. If that count has every spelling, its changes are read by spelling.
Unmarked trades have no count. So gains over a trade from before format 8 take it to end the other spellings, as 0.8.0 did.

**Tests.** `tests/e2e/test_new_aliases.py`: four histories, by batch and by patch, with their gains. `Aliases.*` in `tests/sim/gateway/late_trades_test.cpp` has entries of format 7.

**Cost.** A trade in an instrument that has aliases needs its book's positions at the publisher, so the first may wait for a read of the log. The mark needs format 8.
While publishers have different tables, one that lacks an alias keeps that spelling apart, until the instrument is next set at one that has it.
