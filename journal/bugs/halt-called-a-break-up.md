# A group broke up because half of it was halted

**Found by** a model tester, as a lead. A model made it happen with `replay`.

**How it showed.** Four of eight names at 0.8 had no quote for 300 steps. A list view raised `broke_up` in 3 of 8 files, and the market's view in 3 of 6 others. So did 0.6.0.

**Cause.** A halted name's returns are 0, so its pairs count as uncorrelated. Only a group that was silent altogether was spared.

**Fix.** If some members stood still for half of the newest steps in a row, the others must have lost a third of their correlation too.
None of the 8 files raises it now. Where the others do part, the same 6 of 8 raise it, at the same versions.

**What is left.** In a market at 0.45, a second tester's false ones fell from 51 to 7 of 120 files, and one of the 7 is new. The others' loss is not tested against chance.

**Cost.** A group of which all but one are halted cannot break up meanwhile.

**Test.** `test_a_group_breaks_up_only_if_those_that_are_not_halted_part`.
