# One book kept full disks full for good

**Found by** a tester (a model), on 15 machines and then with `full_disks_stay_full_for_good_if_there_is_a_book`.

**How it showed.** The disks filled under the default of no limit. The operator set one and restarted, and nothing was ever stored again.

**Cause.** Retention stopped at the oldest book until that was logged again, and a full disk takes no entry.

**Fix.** A gateway [carries](../carrying-books.md) books and alerts out of a file before it deletes it, and thins past them. That needs no entry.

**A second try.** A tester (a model) loaded 130 books of 30,000 positions at once. Their segment was all books, and its copy did not fit in the 64 MiB that a full disk has left. The copies are now compressed, as history is.

**Cost.** A new kind of file, `attachments-N`, of up to about twice the books' size. A deletion first reads that file's changes to the catalog.

**Tests.** `FullDisks.*` in `tests/sim/archive/carried_test.cpp`, for both formats and both kinds of limit. `CarryingAmidFaults` runs seeds, and `Carried.Sabotage*` shows that its checker bites.
