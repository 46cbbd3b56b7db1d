# Versions with no quotes are said to have had some

**Found by** a model tester of results.

**How it showed.** While the judge was stopped, a night's versions were skipped as `pipeline behind`.

**Cause.** The book of gaps noted only versions that have no step. With a producer connected, an empty version has one.

**Fix.** Steps that say `no_quotes` join the silence before them, so a night is one gap.

**Test.** `GapBookTest.CountsStepsWithNoQuotesAsOneSilence`.
