# `comove_arena_slots` exceeded the number of instruments

**Found by** the campaign `arenas`, which read 4,345 for 4,000 instruments.

**Cause.** The system was wrong. The gauge is described as a number of instruments, but added up the sizes of rings, which overlap.

**Fix.** Each slot counts once. That costs a pass over the rings and a byte for each slot in every choice, which was not timed.

**Test.** The scenario "the judges use arenas" of that campaign, unchanged, which now reads 2,483. CI does not run it. Two unit tests on 220 instruments passed without the fix too, and were dropped.
