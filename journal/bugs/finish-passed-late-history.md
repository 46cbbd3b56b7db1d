# `finish()` returned though its history had come too late for any result

**Found by** a tester (a model), who sent day 2 and then day 1 with `every_version`.

**Cause.** The fix of [047](047-late-backfill-is-not-told.md) reached only `comove feed`.

**Fix.** If any quote was late, `finish()` looks up the first and the last version of the history, in Python and C++, and fails if one was sealed empty. It needs the view token for that, as for all results.

**Tried and dropped.** Failing for any late quote, as `feed` does. Two tests then failed, in which a late quote's version has a result and the next one names it.

**Tests.** `test_finish_fails_for_history_that_comes_after_its_versions` in `python/tests/test_awaited_results.py` and `tests/e2e/test_cpp_producer.py`.

A late middle has [its own entry](finish-passed-a-late-middle.md).
