# A reader by share was told that nothing had happened

**Found by** a tester (a model), on real processes.

**How it showed.** For versions from before the share, events, results and sizes were empty lists with no gap.

**Cause.** The start of the range was moved up to the share, and the part that was cut was forgotten.

**Fix.** The answer keeps the start that was asked for, and lists the hidden part as `view not in force`, as the 404 for one version does.

**Cost.** None.

**Test.** `test_a_share_does_not_open_the_lists_that_the_view_had_before`.
