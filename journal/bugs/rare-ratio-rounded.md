# An unstated split of 12:1 was taken out as 10:1

**Found by** a tester (a model) of release 0.6.0.

**How it showed.** With `--jumps rescale`, a correlation of 0.07 for 0.89.

**Cause.** The round factors lacked 12, 16, 35 and others, so a false move remained.

**Fix.** A rarer factor counts if the usual one would leave a move of over 5%, and three times its own.

**Cost.** A split of 10:1 on a day that falls by 17% is now one of 12:1. The prices cannot tell the two apart, and a stated ratio settles it.

**Test.** `AnUnstatedOneOfARareRatioLeavesNoFalseMove` in `tests/unit/files/splits_test.cpp`.
