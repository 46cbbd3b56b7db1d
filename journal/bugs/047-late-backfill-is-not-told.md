# A second backfill of the same minutes never counted, and nobody was told

**Found by.** A model that tested sealing.

**How it showed.** It was acknowledged, and `feed` exited 0.

**Cause.** Receipts said nothing of lateness.

**Fix.** They count the run's late quotes, at a site also by the main log's newest version. A notice tells any
producer, and plain `feed` fails if it is the line's first file, and history.

**Test.** `tests/e2e/test_late_files.py`.

**Cost.** `feed` of a line's first file exits 1 if it overlaps sealed versions. Failing for later files too
broke `--from-start`, the repair of a torn row and ordinary next files, so those only warn.

**Also.** Sealed results never change, so those of the first backfill still name nothing. The finder's script
asks for that, and still fails. Declaring both lines avoids it.
