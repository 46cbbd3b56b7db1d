# A second backfill of the same minutes never counted, and nobody was told

**Found by.** A model that tested sealing.

**How it showed.** It was acknowledged, and `feed` exited 0.

**Cause.** Receipts said nothing of lateness.

**Fix.** They count the run's late quotes, at a site also by the main log's newest version. A notice tells any
producer, and plain `feed` fails.

**Test.** `tests/e2e/test_late_files.py`.

**Cost.** `feed` of a file that overlaps sealed versions now exits 1.

**Also.** Sealed results never change, so those of the first backfill still name nothing. The finder's script
asks for that, and still fails. Declaring both lines avoids it.
