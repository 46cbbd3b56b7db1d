# After a restart, a later result can lack `usual_days` that an earlier one had

**Open.** `test_a_cluster_has_the_same_figures_whatever_restarts[1]` failed in two full runs, one of them a landing, with "1700667250: 5 days are remembered".

**How often.** Forty at a time, it failed 7 of 120 runs with the program of 0.8.0, and 5 of 160 with this one, always with that message. So the round did not cause it.

**Likely cause,** by reading, and not confirmed. Each judge reads the past by itself, in its own `UsualKeeper`. The test waits until one result of each view has the figure, and then expects it of the newest.
The other judge may still be reading, and decide that version.

**To decide.** Either the test asks more than is promised, and must wait for every judge, or a judge that is still reading should give way to one that has finished. The test is unchanged.
