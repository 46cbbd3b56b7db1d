# What is read as one series is several

**Found by** models that wrote new quote files for release 0.4.0.

**How it showed.** Twelve of 48 were misread with exit 0, and some remedies gave wrong answers.

**Cause.** Ticks were judged by their headings alone.

**Fix.** [The checks on what was read](../mixed-series.md), written earlier and never released. Their merging of the decompressors and other tidying were left out. A stream's first 2 MiB are now checked in `Opening`, beside the row-by-row `Guesses`.

**Test.** `tests/e2e/test_misread_files.py`, `test_file_advice.py`, and `test_a_pipe_that_is_behind_the_newest_version_says_so_while_it_runs`.

**Cost.** The reader grew, and some files that were read rightly now need `--ignore-column`.
