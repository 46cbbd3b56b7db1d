# Versions with no quotes are said to have had some

**Found by** a model tester of results.

**How it showed.** While the judge was stopped, a night's versions were skipped as `pipeline behind`.

**Cause.** The book of gaps noted only versions that have no step. With a producer connected, an empty version has one.

**Fix.** Steps that say `no_quotes` join the silence before them, so a night is one gap.

**Test.** `GapBookTest.CountsStepsWithNoQuotesAsOneSilence`.

**Second fix.** The book holds 4,096 gaps, and what it had dropped counted as jumped over. No bound is large enough, so a result now says how far the book may have forgotten. History reads the steps of those versions, and the stream says only that it has not kept them. `tests/e2e/test_many_silences.py` shows it.

**Cost.** Such a request reads up to 3,600 steps.
