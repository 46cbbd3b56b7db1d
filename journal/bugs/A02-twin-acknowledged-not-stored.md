# A twin's quote was acknowledged and not stored

**Found by.** A model reviewer of release 0.4.0.

**It showed.** The faster twin lacked number 50. The slower sent it after a change of leader, or 300,000 quotes behind, and exited 0.

**Cause.** A run was one high-water mark, and all below it counted as a copy.

**Fix.** The ledger keeps each run's stored numbers, holes and doubts (`gateway/twins`). [twin-holes](../twin-holes.md) and [twin-doubts](../twin-doubts.md) have the design.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `twin_doubts_test.cpp`, and whole clusters in `tests/sim/cluster/lossy_twins_test.cpp`, whose checker compares each receipt with the log. `TwinSabotage` shows that it bites.

**Cost.** Format 4. A checkpoint grows by up to 5 MiB of numbers, and by about 25 bytes for each price of twins. Copies of what a run of 0.4.0 stored are refused, since nothing says which numbers it has.

Three things differ from the unreleased version:

- That one counted `Receipt.refused` for each connection, and changed both clients. Reading 0.4.0's clients showed that they heed refusals only when that field grows, so after a reconnection they would have taken refused quotes for stored. The field is now the last refused number, which grows by any connection, and the clients' translation is unchanged.
- A step lists the lines that missed it, where that one listed those named for holes. See [014](014-leader-and-replicas-differ.md).
- Copies are also checked against an outline in the log. See [075](075-twin-of-another-day.md).

Seed 5179 was a fault of the test: `Scenario::settle` could pass on results from before the last fault. It now judges only versions that fall due after it is called, and `DoesNotSettleOnResultsFromBeforeTheLastFault` holds it to that.
