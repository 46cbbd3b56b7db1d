# `feed_frames` stored a table again if its pieces came in another order

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** Every quote was stored twice.

**Cause.** Equal times keep the input's order, and a source was known by its very first quote.

**Fix.** A bookmark also has two sums that ignore order: of the first time's quotes, and of all. Batches of history end
between two times where they can. Sorting the pieces was rejected, since it would reorder one symbol's ticks across
pieces.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_file_is_known_again_with_each_times_quotes_in_another_order`.

**Cost.** A run that was killed within one time's quotes, and is given another order, fails and sends nothing.
