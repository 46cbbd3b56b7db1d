# A backup lost what it had, in three ways

**Found by** a model that tested the operator's commands.

**How it showed.** A backup in cold storage was started anew. A slower backup overwrote a later one. A backup that was taken over expired what only it had. Each command exited with 0.

**Cause.** A cold restore point counted as missing. Every run replaced the same three objects. The restored plan kept the old archive's limits.

**Fix.** A cold point is passed over only beside a `newest` that can be read. Each run takes a ticket. Limits are dropped in any place that they were not set for. [A place never goes backwards](../a-place-never-goes-backwards.md) has the options. A backup whose `newest` has gone cold now fails until that is recalled.

**Test.** `tests/sim/archive/procedures_test.cpp`, which holds the slower backup at each of its calls in turn.
