# Tests ask a publisher that has not started

**Found by** two fixers, which were models, at loads of 160 and 200.

**How it showed.** A test's first request to the publisher was refused.

**Cause.** The fixture was wrong. `LocalCluster.start()` ran `status --wait`, which promises only that the cluster can take quotes.

**Fix.** It adds `--expect up`, which is the manual's way to wait for start-up. So does `NodeCluster.start()`.
