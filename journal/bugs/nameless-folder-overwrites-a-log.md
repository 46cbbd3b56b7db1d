# A folder without `vote` and `roster` overwrote another log

**Found by** a model that tried what [an earlier entry](../founding.md) had left undone.

**How it showed.** One of three gateways started on another log's folder that had lost both files. In four runs of four, the two sound gateways then had its quotes in place of their own.

**Cause.** Such a folder takes its peers' identity, and only eras can tell the logs apart. They were compared as far as a peer knew its entries to be committed,
which after a restart with no checkpoint is nowhere.

**Fix.** A folder that starts without an identity compares them as far as the peer has stored.

**Cost.** It may be set aside and refilled for a difference that was never committed.

**Test.** `test_a_folder_that_has_lost_its_identity_does_not_overwrite_another_log` in `tests/operations/test_lost_entries.py`.

**A second way.** A tester (a model) restarted it after it had heard one peer. It had stored that identity by then, and overwrote the others in 6 runs of 6.
Now it keeps the identity in memory until the gate has a floor, by when its eras have been compared. Test: `test_nor_does_it_if_it_restarts_once_it_has_heard_one_peer`.

**A third,** found by looking for the same mistake: a restore took such a folder for one of the others' log, and went by the higher era. `found` now refuses it beside
a folder that has entries and a name, so a person must choose. Test: `test_nor_does_it_by_a_restore`.
