# A stopped follower of a delayed source still closed a window on part of its quotes

**Found by.** A model tester of this round's fixes.

**It showed.** One quiet second counted as rest.

**Cause.** [The rule](081-stop-seals-part-of-a-window.md) measured the step from the quotes' times, which were long
past.

**Fix.** The source must have given nothing for a step and 5 s.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_follower_of_a_delayed_source_that_is_stopped_leaves_its_line_open`.

**Cost.** More stops leave the line open.
