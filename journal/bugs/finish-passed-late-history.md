# `finish()` returned though its history had come too late for any result

**Found by** a tester (a model), who sent day 2 and then day 1 with `every_version`.

**Cause.** The fix of [047](047-late-backfill-is-not-told.md) reached only `comove feed`.

**Fix.** `finish()` fails for late quotes of history that are over a minute old. It excuses a run that starts in the last window of its line or of the log.

**Test.** `test_finish_fails_for_history_that_comes_after_its_versions` in `python/tests/test_awaited_results.py`.
