# A twins' line that came back under push-back aborted the leader

**Found by.** A model tester of release 0.4.0 (suspects).

**It showed.** The line lost its place and was opened again while the disk was full. The leader aborted when space was freed.

**Cause.** Twins return under the same run with their moves at 0, and the sealer, which is not called under push-back, still had the old watch.

**Fix.** Starting a run drops the line's watch.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `ALineThatLosesItsPlaceAndReturnsUnderPushBackGoesOn`.

**Cost.** None.
