# A split that was announced ahead kept its ratio though the next file stated another

**Found by** a tester (a model) of the fixes of stated splits, which brought it. It was never released.

**It showed.** One file announced 2:1, and the next stated 3:1, with prices to match. Both runs exited with 0, and a correlation was -0.05 for 0.89.

**Cause.** The logged ratio was held only against the prices, and explained enough of their fall.

**Fix.** `feed` also stops if the row states a ratio that differs by over 2% and fits better. That missed a correction that is still ahead of its price, which now stops it too.

**Test.** `tests/e2e/test_corrected_ratio.py`.
