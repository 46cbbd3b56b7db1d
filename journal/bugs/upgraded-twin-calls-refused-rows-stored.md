# Rows that 0.6.0 had refused a twin were never sent after the upgrade

**Found by** a tester (a model), on real processes.

**How it showed.** The new `feed --twin` stored 50 of 60 rows and exited 0.

**Cause.** The bookmark of such a twin had at most a count of its refused rows, by [201](201-twin-calls-refused-rows-stored.md). A follower that was stopped did not even report that count.

**Fix.** The log keeps a twin run's stored numbers and its holes. For a cursor of 0.6.0 the gateway gives the other numbers as owed. A run that leaves its line open now fails too for rows that cannot be traced.

**Cost.** The gateway looks at a cursor's first word. It traces only the line's present run or the one before, and up to the bound on owed places.

**Test.** `test_rows_that_were_refused_a_twin_of_release_0_6_0_are_sent_again` in `python/tests/test_old_bookmarks.py`.

**Tried and dropped.** The run's span of refused numbers. The test passed and the tester's script did not, as gateways of 0.6.0 kept no such span.
By reasoning: sending all again from the first gap. Copies whose hashes are no longer kept would be refused, and a new name would store them twice.
