# A twin that joined a pipe of venues' rows stored wrong prices

**Found by.** A model tester of the connectors.

**It showed.** It had not seen a venue's standing quote, stored its own partial best, and stopped the sound twin.

**Cause.** Such a quote depends on rows before the twin's first.

**Fix.** `--numbered` refuses such input unless it starts at row 1.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_twin_that_lacks_the_venues_earlier_quotes_stores_nothing`.

**Cost.** Such a twin cannot join in the middle.
