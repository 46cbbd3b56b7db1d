# Prices headed `closeunadj` were taken for adjusted

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** A stated 3:2 split was ignored with exit 0: a correlation of 0.19 for 0.90.

**Cause.** Any heading with `adj` in it counted.

**Fix.** Only a known field or `split` may stand before it. Prices under any other heading are held against their ratios.

**Cost.** None.

**Test.** `AHeadingThatDeniesAdjustingIsNotOneOfAdjustedPrices` in `tests/unit/files/splits_test.cpp`.
