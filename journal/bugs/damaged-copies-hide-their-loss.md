# A damaged backup on most gateways hid its loss

**Found by** a tester (a model). Release 0.6.0 has it too.

**How it showed.** A backup with one bad block was put on all three gateways, and `found --restore` followed a few seconds later. It reported a sound restore,
and a cursor of 1,000 stood for 926 stored rows.

**Cause.** The copies had elected a leader meanwhile. A leader whose log ends before its checkpoint fills the gap with barriers, which was meant for restored logs.
After that no folder lacked anything.

**Fix.** A gateway whose log ends before its checkpoint does not stand for election, unless a restore has recorded that loss. Within the log's assumptions it could
not have won. If nobody leads it shows `no log`, and `found` does not count it towards a log that can run.

**Cost.** Gateways that are all damaged in their open segments wait for a restore, as a single one does.

**Tests.** `OnlyCopy.ABadBitInEveryOpenSegmentStopsTheLogUntilARestoreRecordsTheLoss`, and
`test_a_damaged_backup_on_every_gateway_does_not_hide_its_loss` in `tests/operations/test_lost_entries.py`.

The three tests `LostEntries.*` had relied on this bug to get a log with a hole. They now restore it, and start the producer again. What they assert is unchanged.
