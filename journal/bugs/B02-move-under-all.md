# A move of under -100%

**Found by** a model that audited release 0.4.0.

**How it showed.** A fall of 74% was shown as -11,997 bp.

**Cause.** A move was a sum of symmetric returns.

**Fix.** It is a sum of logarithms, turned into a change of price. See [moves](../moves.md#a-sum-of-returns-is-no-change-of-price).

**Test.** `Move.IsTheChangeOfPrice`, and the prices' own ratios in `tests/e2e/test_moves.py`.
