# A split whose row came a run late was dropped in silence

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** The row came a day after the first new price. `feed` exited 0, and for a growing file said "rescaled by 1.5". The correlation was -0.16 for 0.86.

**Cause.** A refusal for lateness was excused on the guess that an earlier run had dealt with it. In a next file, ratios before the last stored price were not looked at.

**Fix.** Sealed results cannot change, so the run must fail. The bookmark records the splits for which one has failed, and later runs only warn. A next file or a stream is refused, as it cannot show that its prices are adjusted.
The reader now knows all of the log's splits, so one that a person has announced at another time stops no run, also without `--jumps`.

**Cost.** A file that was fed with `--jumps keep` fails once when it is next fed with `rescale`. A next file's rows of over 30 days before the last stored price are passed over, since files may list all splits of the past.

**Test.** `test_a_split_that_a_file_gains_too_late_fails_one_run` and the next two, in `tests/e2e/test_splits.py`.

**Tried and dropped.** By reasoning: failing every run. One late row would end a daily job for good.
