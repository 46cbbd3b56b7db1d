# `feed --follow` stored other prices than the same file gives

**Found by.** A model tester of the connectors.

**It showed.** 1,001 was stored as 1001 for 1.001, one-sided rows were dropped, an adjusted close was ignored, and bars
counted before their end, all with exit status 0.

**Cause.** The reader's choices were made on one row, and nothing looked at them again.

**Fix.** `files/guesses.cpp` applies the file reader's own rules to the rows as they come, and the first row that shows
another reading is an error that names the flag. Holding rows back for a sample was rejected: a live line may not wait,
and twins must not depend on how their bytes were cut.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_follower_fails_at_a_row_that_shows_another_reading`.

**Cost.** The first 50,000 rows are split into cells twice. The rows before the telling one are stored by the first
reading: up to two bars a symbol.
