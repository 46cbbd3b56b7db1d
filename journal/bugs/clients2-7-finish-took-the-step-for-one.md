# Python's `finish()` awaited versions that cannot exist

**Found by** a model that tested the clients.

**How it showed.** With a `Cluster` that was given by its addresses and a step of 60, it waited 30 s and raised, though all was stored.

**Cause.** It took the step from the `Cluster`, where it is 1 by default.

**Fix.** It takes the step from the line's receipts.

**Test.** `test_finish_goes_by_the_step_of_the_log`.
