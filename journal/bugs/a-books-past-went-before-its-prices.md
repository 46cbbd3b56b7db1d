# Retention took a book's past before its prices

**Found by** a tester (a model), with `retention_loses_a_books_past_before_its_prices`.

**How it showed.** A book that had been put anew was `lost` for versions whose steps were all kept.

**Cause.** Only present positions were kept from retention. Those that a book had before its last change went with the file that logged them, however long they had applied.

**Fix.** A gateway also [carries](../carrying-books.md) each book's last positions from before what it keeps.

**A second case.** A tester (a model) started an archive on a log that had carried books. The gateways went on superseding them, though the archive kept those versions for ever. With an archive they now keep what they had carried.

**What is left.** The archive itself has only the present positions from before its start, so a restore from it lacks that past. Its `--days` goes by the present positions too, and can take the oldest half hour of a changed book's past.

**Tests.** `Carried.PastLastsAsLongAsItsStepsAndNoLonger`, and the tests after it for refills, damage and restores, in `tests/sim/archive/carried_test.cpp`.
