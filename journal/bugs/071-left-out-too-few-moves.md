# Instruments with no room count as `too_few_moves`

**Found by** a model tester of results.

**How it showed.** 400 instruments that moved at every step were reported as moving too little.

**Cause.** The count was of all that had no slot with enough moves.

**Fix.** Those that the step leaves out are taken off.

**Test.** `Drafting.DoesNotCountThoseThatAreLeftOutAsHavingTooFewMoves`.
