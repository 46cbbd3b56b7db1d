# A user's plain file is taken for comove's own

**Found by** a model that tested the fix for [exports](109-export-replays-otherwise.md), which caused it. It was never released.

**How it showed.** Under `ts,symbol,bid,ask` in nanoseconds, updates of one side were skipped: 524 of 4,500 quotes were read, with exit 0. Times as YYYYMMDDHHMMSSmmm fell in 1970.

**Cause.** The headings and the length of one cell decided that comove wrote the file, and so that no side is carried and the unit is nanoseconds.

**Fix.** comove writes no empty side and no padded price, so a file with one is a user's, and so is one whose first count would fall in 1970. Only an export skips the search for carried sides.

**Test.** The first four in `tests/e2e/test_sound_files.py`.

**Cost.** Output of `read` that is mostly one-sided has its sides carried when it is read again, as in 0.4.0.

**Left.** In a file that is written just as comove writes, sides of 0 in a minority of rows are taken as withdrawn and counted, where other headings get a question.
