# `calibrate` said that most windows held no group, when each held one

**Found by** a model tester.

**It showed.** With one strong group throughout, `calibrate` advised a window six times as long for some numbers of windows, such as 6, and not for others, such as 8.

**Cause.** The mean number of groups was a sum of fractions. Six sixths came to just under 1, which is the mark for trying longer windows.

**Fix.** All its means are summed first and divided last.

**Test.** `test_one_group_in_each_of_six_windows_calls_for_no_longer_one`.
