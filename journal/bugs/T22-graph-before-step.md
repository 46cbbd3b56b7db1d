# The test of early groups no longer met a graph that came before its groups

**Found by.** A model that checked the changed tests.

**Cause.** The test wanted every result to be early, and failed at 40 of 256 seeds. A judge chooses one view's groups at a time, and makes a whole result at once if
a view's graph comes before its turn. No promise forbids that, so the assertion cannot hold with the correlators near. The first repair put them 5 ms away, and that
order then never arose.

**Fix.** There are three tests. With the correlators away, every result is early. With them where they were, a result is early or is decided within 10 ms of its seal.
The third holds each step back until its graph has come.

**Test.** `tests/sim/cluster/groups_first_test.cpp`.

**A wrong guess.** Excusing only versions whose graph reached a judge before the step passed the fixed seeds, and failed at 7 or more of 64 others.
