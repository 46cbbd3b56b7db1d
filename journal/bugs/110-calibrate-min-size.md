# `calibrate --min-size` understates chance

**Found by** a model tester of replay.

**How it showed.** With `--min-size 8` it said that chance gives groups of 2, where the same draws gave more.

**Cause.** The search lists no group under `min_size`, and none was taken to mean an edge.

**Fix.** It searches from three members up, and applies `min_size` only to the groups that it counts.

**Test.** `test_chance_is_measured_in_groups_that_are_too_small_to_be_listed`.
