# `retire site.NAME` failed now and then if the site was idle

**Found by** a test that failed by chance on a busy machine, in the [shelved work](../shelved-work.md): 10 times in 596.

**Cause.** The command opens a run of the site's line and then ends it. A pulse of an idle site may end the run first, which the command took for an error.

**Fix.** A run that has ended is what it wanted. If the run has failed instead, finishing it says why.

**Test.** `tests/e2e/test_site_lines.py` retires a site 150 times.
