# A long frame that ended in the future made a second line late

**Found by** a model tester. 0.6.0 did not do it.

**It showed.** One thread sent 40,000 steps on each of two lines of history. The first call took 6.6 s, and versions had half of the instruments.

**Cause.** `send_frame` [waits for such a frame](send-frame-only-logged-a-refusal.md), and the leader held it for the second line.

**Fix.** History does not wait while the process has another feed open. It gets a warning, and the refusal shows in the totals and the log, as in 0.6.0.

**Tried and dropped.** Raising from `finish()` instead. In `with a, b:`, the error of one feed closed the other, which drops what is unacknowledged.

**Test.** `test_nor_for_history_that_ends_in_the_future_beside_another_feed`.
