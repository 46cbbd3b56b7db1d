# A zero with an exponent was refused as a split's ratio

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** Files of `numpy.savetxt`, which 0.6.0 read, were refused.

**Cause.** The fix of [240](240-stated-split-dropped.md) told a zero by its characters.

**Fix.** The cell is read as a number. `No split` and dashes mean none too.

**Cost.** None.

**Test.** `NoneMayBeWrittenInManyWays` in `tests/unit/files/splits_test.cpp`.
