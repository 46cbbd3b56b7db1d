# `finish()` returned though the middle of its history had come too late

**Found by** a model tester, after [the fix for its ends](finish-passed-late-history.md).

**It showed.** Seconds 0 to 29 and 1,000 to 1,029 were sent, and then 0 to 1,059. `finish()` returned, and versions 31 to 1,000 had no result.

**Cause.** The libraries kept only a history's first and last time, so they could not tell that hole from a night.

**Fix.** Both keep the versions that the history has quotes of. If any quote was late, `finish()` fails for one of those that was sealed empty.

**Cost.** Python keeps a bit for each step, and after a late quote asks once for each 3,600 steps of history. C++ keeps a node of a set for each version, and finds the gaps in results that it already read.

**Tests.** `test_finish_fails_if_the_middle_of_its_history_was_sealed_empty` in `python/tests/test_awaited_results.py` and `tests/e2e/test_cpp_producer.py`.
