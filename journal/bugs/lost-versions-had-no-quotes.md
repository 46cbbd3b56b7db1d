# Versions that a restore has lost "had no quotes" (open)

**Found by** a tester (a model) of release 0.8.0. History gives the cause `no quotes` for the time between a backup and its restore.

**Cause.** The ledger takes any versions between two seals for empty, unless a site is known to have lost their prices.

**A failed attempt.** `Ledger::note_gaps` counted the time of the catalog's `restored` entry as a loss, so the gap that it fell in was `deleted`. With a live feed that worked in one run and not in a second. The likely reason, not confirmed, is that a feed may resume with quotes from before the restore, so that the gap ends earlier. It could never cover a lost backfill. It was taken out.

**Next.** From format 8, call the gap before the first seal after a restore lost, whatever its times. A true night there would then be `deleted` too, and the fault tests' checkers of reasons must allow for that.

**Test.** `tests/bugs/test_restored_gaps.py`, which is expected to fail.
