# A cursor was forgotten, and its file stored twice

**Found by.** A model tester of release 0.4.0 (sealing).

**It showed.** After 320 other lines, `feed` stored a file again with exit 0.

**Cause.** Only 256 displaced lines kept their cursors.

**Fix.** No cursor is dropped (`cursor_shelf`). When they take 16 MiB, new names are refused.

**Test.** `tests/unit/gateway/lines_test.cpp`, `NoCursorIsDroppedAndNewNamesAreRefusedAtTheirBound`. It replaces a test that asserted the dropping.

**Cost.** After about 100,000 names with small cursors, or 4,000 with the largest, names must be reused. Cursors that 0.4.0 dropped stay lost.

The unreleased work kept dropping them, and had both clients refuse old quotes on any line without a cursor. That also stops new lines, and protects no other client.
