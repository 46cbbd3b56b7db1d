# A follower stopped at a sound file whose first rows were one-sided

**Found by.** A model tester of this round's fixes.

**It showed.** A bid alone and an ask alone, of two symbols, ended `feed --follow` at every start.

**Cause.** The [check of its guesses](connectors-16-follower-guesses.md) took two rows for a majority.

**Fix.** It also needs listings to have changed from one lone side to the other eight times, which books before the open
do not do.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_books_with_one_side_before_the_open_stop_no_follower`.

**Cost.** Some more rows of a feed that updates one side at a time pass before it is stopped.
