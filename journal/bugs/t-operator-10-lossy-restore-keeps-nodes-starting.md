# After a restore that had lost entries, nodes started afresh without end

**Found by.** A model, as a tester.

**How it showed.** Until new results came, a publisher said five times a second that the log had lost records, and answered 503 for kept history.

**Cause.** A gateway greets with the newest step and results of its checkpoint, whose records were lost. The node noted them from its first link,
looked them up to verify its second, and took their absence for a new loss.

**Fix.** A log loses its end only together with a new identity or era. So a missing record is no news if all that the node has seen came from
links of the very log and era that the new link has.

**Cost.** None.

**Test.** `test_a_restore_that_has_lost_steps_serves_the_rest_and_computes_fed_history` in `tests/operations/test_lost_entries.py`.
