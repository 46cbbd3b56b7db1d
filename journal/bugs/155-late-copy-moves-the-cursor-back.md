# A late copy moved a line's cursor back

**Found by.** A model tester of release 0.4.0 (suspects).

**It showed.** A cursor that came with no quote was replaced by that of an older batch, which came by the second way.

**Cause.** Any batch that reached the run's last quote set the cursor.

**Fix.** A copy does not replace a cursor that has come with no quote since. Both clients also count their cursors, in `Batch.cursor_serial`, which orders two that came with no quote.

**Test.** `tests/sim/gateway/protocol_test.cpp`, `ALateCopyDoesNotMoveTheCursorBack`.

**Cost.** None.

Ignoring the cursor of every copy was the first try. An existing test showed that a copy may be the first to bring one.
