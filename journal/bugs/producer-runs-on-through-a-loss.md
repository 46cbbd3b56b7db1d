# Producers that ran on through a restore were not told of its lost entries

**Found by** a tester (a model).

**How it showed.** `feed --follow` exited with 0 and 800 rows acknowledged, of which 788 were stored. It had stored its bookmark again, so its next run called all 800
stored. Python producers and twins went on alike.

**Cause.** The log asked only whether it still reached the place of the producer's last receipt. The checkpoint did, though entries before it were lost.

**Fix.** The record that voids the cursors holds the index before it. A producer whose last receipt is not later than that is refused.

**Cost.** Every running producer stops at such a restore, also one that lost nothing. Nothing says whose quotes a damaged entry held.

**Test.** `test_a_producer_that_runs_on_through_a_loss_is_stopped` in `tests/operations/test_lost_entries.py`.
