# A confirmed layout left out a multiplier that was no longer 1

**Found by** a tester (a model), from reading the fix of bug 259. The test below then showed it.

After a file whose multipliers were all 1 had been accepted without them, one with a contract size of 100 was accepted with no question.

**Cause.** The choice "no multiplier" had no grounds. **Fix.** Each unused column of multipliers or rates that has a cell other than 1 is a ground.

**Cost.** A stored layout with such a column asks once more. **Test.** "multipliers that were left out while all were 1" in `web/test/positions.test.js`.
