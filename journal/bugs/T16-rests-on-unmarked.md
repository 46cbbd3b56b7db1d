# A group that rests on one step had no mark

**Found by** a model tester, who saw it twice. A fat-tailed market then showed it in 7 of 1,045 such groups.

**Cause.** The manual leaves out the loudest step and the next. The judge left out the loudest two in a row, which can be that step and the one before. The reference did the same, so no check saw it.

**Fix.** Both pairs are tried, here and in the reference. The manual now also gives the shares of variance that a pair or a bell must hold.

**Test.** `tests/e2e/test_single_steps.py`, which follows the manual's words and not the reference.

**Cost.** A second fit for a group that has a loud step and does not rest on it.
