# A full disk stayed full after a limit was set

**Found by** a model that tested the operator's commands. 0.4.0 did not have this.

**How it showed.** The peers got the limit first and thinned, so the full gateway shelved its segments. It then dropped none of them.

**Cause.** A shelved segment goes once its history is stored, and that waited for the disk's reserve to be free.

**Fix.** That history may use the reserve, as that of any other segment which is being thinned.

**Test.** `AFullDiskIsFreedByALimitThatThePeersWereGivenFirst` in `tests/sim/log/upkeep_test.cpp`.

**Cost.** None.
