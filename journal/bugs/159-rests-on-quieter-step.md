# `rests_on` names the step before the loudest

**Found by** a model tester of the suspects.

**How it showed.** Moves of 0.6% and then 1% were said to rest on the first.

**Cause.** The loudest pair of steps was named by its first, unless that was nearly silent.

**Fix.** It is the loudest. An earlier one that is about as loud counts only if the loudest undoes it, or repeats it in a longer horizon.

**Test.** `RestsOn.IsTheLoudestStepOrTheMisprintThatItUndoes`.
