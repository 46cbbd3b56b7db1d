# `feed` passes over some rows that state a split (open)

**Found by** a tester (a model).

**It showed.** Each run exited with 0, and the split stayed a move.

**Cause.** A late row is refused only if it is recent and the stored prices around it can be read.

No fix has been tried. `tests/bugs/test_passed_over_splits.py` is expected to fail.
