# Moves hide late list results

The bug round of 0.9.0. **Found by** a model, when a change of timing shifted a seed of the simulator.

**How it showed.** Every list result was 750 ms late for eight seconds, and the cluster still admitted further views. Some of the leader's rounds counted no results at all.

**Cause.** A result was left out of the tally if its view had got other judges since the seal. That is right for the question of which judge won, but it also covered lateness.
When all are late, chance picks the winners, so judges look slow and views move in each round. Late results come after the round, and so were left out.

**Fix.** Only a view that was defined since the seal is excused from lateness. It costs nothing.

**Test.** `ListJudges.ThatAreAllLateAreGivenNoFurtherView` failed on seed 0 without it. That test is older, and reaches the case only on some seeds.
