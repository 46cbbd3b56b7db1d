# Minute bars are taken for daily bars

**Found by** a model that tested the reader's new checks, which caused it. It was never released.

**How it showed.** The US minute closes, 100 columns wide or more, were refused at `--step 86400` for "two different bars".

**Cause.** Closes within an hour of a date's first counted as one bar. A wide file's sample is a few minutes from each end.

**Fix.** That allowance was for symbols in a column that is not read, so it now needs such a column, and covers four times a date. Other strays are excused only if the sample has three dates, and so holds a whole one.

**Test.** The three on daily bars in `tests/e2e/test_sound_files.py`.

**Left.** One symbol's file with two to four bars a day, all in one hour, beside an unknown column, needs `--ignore-column` at that step.
