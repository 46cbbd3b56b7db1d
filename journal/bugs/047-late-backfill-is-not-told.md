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

## Second attempt

A later file of a line still exited 0 with every quote late. `feed` now excuses only what those earlier failures were about: the quotes of the first window
that it sends, which the line's own end may have closed, refused quotes that it sends again, and `--from-start`. So a file that overlaps its line's last by
more than a step now exits 1. The test is `test_a_later_file_fails_too_unless_only_its_first_window_was_sealed`.

**No fix is possible for the results themselves.** They are committed before the log has heard of the second line, and up to then it has had exactly what it
has if that line never comes. Naming the line afterwards would give one version two answers. Refusing the quotes would keep the results faithful to what is stored,
but would lose quotes that cannot be replaced in order to spare results that can be recomputed from `export quotes`.

## Third attempt

`feed` excused its first window whichever that was, and at a daily step that is the whole file (also fixesF-5, found by a model). The first receipt now gives the line's time, and
only the window in which the line ended is excused, unless a new file has nothing else. The test is `test_a_later_file_fails_if_its_only_window_was_sealed`.

Twins were told nothing. Their receipts now count the run's late quotes, and a client leaves out those from before it opened. Fills do not count, since they are no error.
The tests are the last two of `tests/sim/gateway/twin_history_test.cpp`.
