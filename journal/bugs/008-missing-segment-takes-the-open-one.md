# A missing segment took the open one with it

**Found by.** A model that tested the log.

**How it showed.** A lone gateway started without its newest sealed segment, and deleted its sound open
segment. When the file was put back, it deleted what it had stored since.

**Cause.** A missing segment was noticed only between two sealed ones, and an open segment that did not
continue the log was removed.

**Fix.** The gap counts as a missing sealed segment if it is known to be committed: always on a lone gateway,
and otherwise by the checkpoint. An open segment that still does not fit is set aside.

**Test.** `AMissingSegmentTakesNoOtherWithIt` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** None that was seen.
