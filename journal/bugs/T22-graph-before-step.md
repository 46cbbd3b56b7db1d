# The test of early groups no longer met a graph that came before its step

**Found by.** A model that checked the changed tests.

**Cause.** A judge that has a version's graph before its step may propose the whole result at once, which failed the test at 40 of 256 seeds. Its first
repair put the correlators 5 ms away, so that order never arose.

**Fix.** The correlators are back where they were. The test watches what reaches each judge, and excuses a result from being early only if a judge had all
its stripes first. A second test forces that order for every version.

**Test.** `tests/sim/cluster/groups_first_test.cpp`.
