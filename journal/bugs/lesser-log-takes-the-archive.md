# A log that had less took the archive over

**Found by** a model that tested the operator's commands.

**How it showed.** `gateways found` on the one folder that was left, which was stale, hid all that the archive had beyond it. So did `restore --take-over` from a former cluster's folders, and disks that were all put back.

**Cause.** A gateway asked only whether its log descended from the owner. `restore` compared terms of two logs.

**Fix.** One check of eras where a place is claimed, and the hidden point is kept. [A place never goes backwards](../a-place-never-goes-backwards.md) has the options and the cost. A restore no longer writes an owner into a place that it found empty, which made that pass for a whole copy.

**Test.** `tests/sim/archive/procedures_test.cpp` and `tests/operations/test_archive_slips.py`.
