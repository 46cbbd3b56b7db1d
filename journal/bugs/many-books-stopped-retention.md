# Many books stopped retention until the disks were full

**Found by** a tester (a model), on 15 machines and then with `many_books_stop_retention_until_the_disks_are_full`.

**How it showed.** With 15,000 books and a limit of 150 MB, the log grew until disks of 570 MB were full, and all history was deleted in the quotes' place.

**Cause.** Books were logged again one at a time, at most 50 a second, and retention waited for the oldest.

**Fix.** Retention [no longer waits](../carrying-books.md) for them. With an archive or in format 7, where it still does, the leader logs 512 KiB of them in each change.

**Cost.** None was seen. Without an archive, books are no longer logged again at all.

**Tests.** `Carrying.NeedsNoEntry*` and `Carrying.InFormat7*` in `tests/sim/archive/carried_test.cpp`.
