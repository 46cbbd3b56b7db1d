# A restarted watch used a stale message's key again

**Found by** a tester (a model) of release 0.8.0. A consumer that drops repeated keys never heard that results had stopped.

**Cause.** The message named the last result of this run, which is none.

**Fix.** It names the position's. Without a position nothing is known of earlier runs.

**Cost.** None. **Test.** `test_a_restarted_watch_says_after_which_result_it_is_stale`.
