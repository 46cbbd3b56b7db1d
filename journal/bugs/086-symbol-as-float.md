# `feed_frames` turned 7203 into 7203.0

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** One empty symbol made a piece's column a float, and split each instrument in two.

**Cause.** Each piece was spelled by its own type.

**Fix.** Whole floats are written without their point, except under a price's heading, where the reader tells
Databento's two forms apart by it.

**Test.** `python/tests/test_frames.py`, `test_a_number_is_the_same_symbol_in_a_piece_that_holds_it_as_a_float`.

**Cost.** None.
