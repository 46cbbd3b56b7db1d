# After a restart, a later result can lack `usual_days` that an earlier one had

**The test was wrong.** `test_a_cluster_has_the_same_figures_whatever_restarts[1]` failed in two full runs, one of them a landing, with "1700667250: 5 days are remembered".

**How often.** Forty at a time, it failed 7 of 120 runs with the program of 0.8.0, and 5 of 160 with this one, always with that message.

**Cause.** Each judge reads the past by itself, in its own `UsualKeeper`. The test waited until one result of each view had the figure, and then expected it of the newest.
A node now logs when it has read the earlier days. In each of three failures among 60 runs, one judge said so 0.4 to 0.5 s after the last feed had begun.

**Why the system stays.** `spec/usual.md` says that a judge states no `usual_days` until it has all five days. If such a judge gave way to the other, that one's failure would delay the groups, for a figure that only explains them.

**The new test** also waits until every judge has said that it has read the past, which the old one never demanded. It checks the same figures of the same views.
That replaces a loop which fed steps until a result had the figure. At a load of 280 the loop used up all steps in 3 runs of 30, and then fed an empty file.
A first form logged only when a background read ended. At a step of 60 s the judges need none, so the line now comes whenever a node gains its past.
