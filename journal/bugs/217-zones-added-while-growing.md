# A cluster that got its zones as it grew excused nobody

**Found by.** A model tester of release 0.6.0.

**It showed.** Zones were added to the file, and three gateways grew to five. With a zone lost, a restart stopped the log, and `status` had not warned.

**Cause.** The leader went by the file that it had started with, and `status` by the operator's.

**Fix.** A gateway that knows of zones says so in its answers, and the others pass that on. `status` no longer infers anything from the file: each gateway says whom it has excused.

**Test.** `tests/sim/log/excuse_test.cpp`, `TakesOnlyOneReplicaThatKnowsOfZonesThoughThatIsLostAndTheRestRestart`, and `StatusOfFive` in `tests/unit/monitoring/monitoring_test.cpp`.

**Cost.** To stop excusing, all gateways must restart together with a file that has no zones.
