# A single gateway's backup of 0.4.0 was another log at each restore

**Found by** a model that tested the operator's commands.

**How it showed.** The main log refused such a site.

**Cause.** A single gateway drew an identity when it first opened a folder without one.

**Fix.** It works one out from the cluster's id, as several do, but another than theirs.

**Test.** `ASingleReplicasFolderOfAnEarlierReleaseIsTheSameLogEachTimeThatItIsRestored` in `tests/sim/log/identity_test.cpp`.

**Cost.** Two logs that single gateways of 0.4.0 founded under one file get one identity. They differ as a restore does.
