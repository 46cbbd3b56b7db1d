# Gateways were ready without the history while its holder was away

**Found by.** A model that tested the operator's tools.

**How it showed.** Two gateways turned `ready` with a fifth of the history as soon as its only holder
restarted.

**Cause.** Only peers with an open link were asked, and their refusals counted as everybody's.

**Fix.** A range is given up only once every voter has refused it.

**Test.** `NobodyIsReadyWithoutHistoryThatAnAbsentReplicaMayHave` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** A gateway whose history starts late, and that restarts while another is down, is `copying history`
until that one is back. It votes and stores meanwhile.
