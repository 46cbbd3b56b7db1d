# `finish()` failed for one old quote in the middle of a history

**Found by** a model, when the set-up of an earlier tester's script failed. 0.6.0 ran it.

**It showed.** A run with `every_version` sent three quotes of a month before, and went on. `finish()` raised "version ... has no result", in Python and C++.

**Cause.** [The check for late history](finish-passed-a-late-middle.md) took every quote's version for one of the history. But any line may have a late quote, which is stored, and named in `late_quotes`.

**Fix.** A step back to one version before the history's start is no history if the run then returns to its newest. Two or more versions still are, and so is one that ends the run, since at a daily step that is day 1 after day 2.

**A first attempt** also excused one within the history. A model tester sent days 0, 1, 3, 4, 2 and 5, and got no error.

**Not chosen.** Excusing all that steps back. Days that are sent in the wrong order would again have no results and no error.

**Tests.** `test_finish_tells_a_stray_old_quote_from_history_that_comes_late`, in `python/tests/test_awaited_results.py` and `tests/e2e/test_cpp_producer.py`.
