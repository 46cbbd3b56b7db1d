# A cut-off site refused a valid named token

**Found by** a model that tested real processes. No named token had called that site before its main log went away.

**Cause.** A gateway began to copy the tokens only at the first such call.

**Fix.** Every gateway of a secured cluster follows them from its start.

**Test.** `Users.AGatewayThatIsCutOffKnowsATokenThatHadNotCalledBefore`.

**Cost.** Each gateway probes the main log's every 400 ms, also in a cluster with no named token.
