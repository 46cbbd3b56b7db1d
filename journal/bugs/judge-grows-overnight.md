# In trading time, a judge's memory grew all night

**Found by** a tester (a model) of [the fix that brought it](new-judge-lost-events.md). It was never released.

**It showed.** With 20 names that trade only at night, a judge grew by 26 MB in 4,000 closed steps, and each step took longer.

**Cause.** A column that is let go now rests for 120 places, since the lead-in may have returns in it. A closed step takes no place, but takes and lets go a column for each move of a name without a slot.

**Fix.** A column that was taken since the last place is in no entry, and does not rest.

**Test.** `LeadIn.ANameThatMovesOnlyWhileNoPlaceIsTakenNeedsOneColumn`. The tester's run now grows by 0.1 MB.
