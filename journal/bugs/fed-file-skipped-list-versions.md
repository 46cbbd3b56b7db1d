# Lists lost versions of a fed file, and `feed` did not notice

**Found by** a tester (a model), on real processes.

**How it showed.** A gateway stood still for 3 s, and each list lacked 9 to 15 versions for good. `feed` exited with 0. With no fault, `finish()` returned up to 24 versions before the lists' last results.

**Cause.** A judge took the next step after 250 ms, though the log had settled nothing, and threw away all drafts at the ninth. Clients looked only at the views of the settings.

**Fix.** A fed file's step waits until the last is settled. The leader gives up on lists a version at a time, and waits again as soon as the slowest moves. The log's head says how far all lists have come, and the newest version that one has jumped over. That names no list, so any producer may wait for it, and fails on a jump.

**Cost.** `feed` ends a moment later, and now fails for anybody's list. Only the newest jump is known, so a later live one hides it.

**Test.** `tests/e2e/test_fed_lists.py`, `test_finish_waits_for_the_results_of_list_views` and `ListsOfHistory.GetEveryVersionThoughTheLogTakesNoneForAWhile`. The failure is shown by `test_feed_fails_if_only_a_list_view_has_jumped_over_its_versions` and its twin for `finish()`.
