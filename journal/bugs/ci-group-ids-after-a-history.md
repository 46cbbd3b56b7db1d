# Browser tests fail when the energy group is not number 1

**Found by** the full CI, at commit `89667be`.

**How it showed.** Three tests of `test_related_panel.py` saw `#2` where they expected `#1`.

**Cause.** The tests were wrong, and have been since 0.4.0. The failed run's log had results for steps 1, 2, 20, 28 and 320 of the
history. A history without `every_version` is computed only where the judges catch it, as the manual says. At step 28 the window is so
short that two cliques of six tie: the energy names, and APA with the banks. That was the first result with groups, it listed the second
clique first, and the banks kept number 1. Both cliques are largest, and the digest is the one that `replay` gives.

**Fix.** The tests ask the cluster for the id of the group that has XOM or JPM, and assert the same texts with it.

**The same mistake elsewhere.** The early windows of the other markets were listed with `replay`. In `test_troubled_screen.py` the banks
are number 3 if step 21 is computed, so that test asks too. The other numbers that tests expect hold in each of those windows.

**A wrong guess.** `replay` lists the energy group first in every window, so a judge's renumbering was suspected. But `replay` computes
every step, and comes to the tie with the energy group in hand.
