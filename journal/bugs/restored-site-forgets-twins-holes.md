# After a site was restored, results no longer named what its twins had lost

**Found by** a model tester, as a suspicion. A model then showed it in the simulator and on real processes, where the same steps without the restore passed.

**How it showed.** Twins at a site stored the numbers 1, 2, 4 and 5, and results named their line. The site was restored from an earlier backup, or emptied and retired.
Results then had empty `missing_lines`, though their windows still lacked number 3. So they had if twins stored 1 to 3 before the restore, and returned with 6.

**Cause.** The main log keeps a restored site's prices, but took its list of holes from the site alone. A site that has forgotten a run also takes the returning
twin for a new run, which may start anywhere.

**Fix.** When the main log notices the restore, it keeps the holes that it knew as losses of its own. A site now says which run of twins each line has, and how far that has come.
A run that the site has forgotten is a loss at that time.

**Cost.** Such a line is named until the window has passed that time, also if a twin sends everything again. A line of twins takes about 20 more bytes in each part.

**Not a bug.** Holes outlast a restore of the main log, and a twin that returns to a run which the backup has leaves a hole as usual.

**Tests.** `RestoredTwins` in `tests/sim/sites/restored_twins_test.cpp`. Four of the seven failed.
