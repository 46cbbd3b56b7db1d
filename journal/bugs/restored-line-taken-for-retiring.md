# A line that a restored site had lost was taken for one being retired

**Found by** a model, by reading. No release has it, and it was not shown on a running cluster.

**Cause.** `Leader::restore_line` set `existing` in a request that it only logged, where that had no effect. Then the log began to record the flag for `retire`, and such a line no longer started the wait for other new lines.

**Fix.** It does not set the flag, so its record is as before. There is no test of it.
