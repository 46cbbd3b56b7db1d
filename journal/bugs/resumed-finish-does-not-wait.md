# `finish()` did not wait for results if an earlier run had stored everything

**Found by** a model tester. Release 0.6.0 does the same.

**It showed.** A producer with `every_version` stored all its history and was killed. Its next run had nothing left to send, and `finish()` returned before any result.

**Cause.** Both libraries waited only for the quotes of their own run.

**Fix.** A run that sent nothing waits for the version of the line's floor.

**Left.** It cannot know which versions the earlier run had quotes of, so it does not check those for jumps or lateness.

**Tests.** `test_finish_waits_for_what_an_earlier_run_stored_if_nothing_is_left` in `python/tests/test_awaited_results.py` and `tests/e2e/test_cpp_producer.py`.
