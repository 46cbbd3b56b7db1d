# An unstated split of 12:1 was taken out as 10:1

**Found by** a tester (a model) of release 0.6.0.

**How it showed.** With `--jumps rescale`, a correlation of 0.07 for 0.89.

**Cause.** The round factors lacked 12, 16, 35 and others, so a false move remained.

**An attempt, which was undone.** A rarer factor counted if the usual one would leave a move of over 5%, and three times its own. A tester (a model) then showed that
10:1 on a day that rose by 8% became 9:1, and 20:1 became 18:1, with a correlation of 0.46 for 0.96. Those cases are commoner than the ones that it mended.

**Why no guess is right.** 12:1 on a flat day, and 10:1 on a day that falls by 17%, are the same prices. Without `--jumps rescale` both are refused, and a stated ratio settles it.

**Fix.** So it no longer guesses there. If the round factor would leave over 5%, and another whole ratio, or 5:2, fits better, the run stops and names both. A ratio that the log has is used as a stated one is.

**Cost.** 10:1 on a day that moves by 8% is refused too, and 0.6.0 read it rightly. A rare ratio within 5% of a round one, such as 26:1, still leaves that move (`tests/bugs/test_unstated_ratios.py`).
Neither can be told from its twin. A fall from 1000 to 108 is 10:1 with a rise of 8%, or 9:1 with a fall of 3%. One from 2600 to 100 is 26:1 on a flat day, or 25:1 with a fall of 4%, and to refuse it would refuse ordinary splits.

**Tests.** `tests/e2e/test_rare_ratio.py`. `AnUnstatedOneHasItsUsualRatioUnlessAnotherFitsFarBetter` replaces a test that wanted 10:1 for a fall from 110 to 10, which is just as well 11:1.
