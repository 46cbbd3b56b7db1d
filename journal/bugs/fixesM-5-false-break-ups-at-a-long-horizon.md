# With a horizon above 1, a group that has not changed can raise `broke_up` (open)

**Found by** a model that tested [the fix for lost break-ups](fixesK-1-break-ups-to-the-markets-level.md), which made this commoner again.

**How it showed.** Five groups of 8 stood at 0.6 in eight files of 3,000 steps. False events in 0.4.0, before that fix and after it: 3, 0
and 2 at a horizon of 15, and 16, 5 and 9 at a horizon of 10 with a window of 120. There were none at a horizon of 1.

**Cause,** by reading. The standard errors count overlapping returns as independent steps, so they are too small.

**Fix.** None tried. Counting fewer steps would also lose true events at long horizons. The other fix stays, since without it four of
five true break-ups to the market's level were lost at the default settings.

**Test.** `tests/bugs/test_results.py`, expected to fail.
