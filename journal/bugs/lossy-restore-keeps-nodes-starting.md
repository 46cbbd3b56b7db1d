# After a restore that had lost entries, nodes started afresh without end

**Found by** a tester (a model).

**How it showed.** Until new results came, a publisher said five times a second that the log had lost records, and answered 503 for kept history.

**Cause.** A gateway greets with the newest step and results of its checkpoint, whose records were lost. The node noted them from its first link,
looked them up to verify its second, and took their absence for a new loss.

**Fix.** A step or result also counts as kept if the new link's own greeting tells of that very one.

**A first try** took a missing record for no news within one log and era. That overlooked a real loss, as `PublisherTest.WhatTheLogHasLost...` showed, and was taken back.

**Cost.** None.

**Test.** `test_a_restore_that_has_lost_steps_serves_the_rest_and_computes_fed_history` in `tests/operations/test_lost_entries.py`.
