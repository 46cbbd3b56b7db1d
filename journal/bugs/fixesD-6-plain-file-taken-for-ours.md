# A user's plain file is taken for comove's own

**Found by** a model that tested the fix for [exports](109-export-replays-otherwise.md), which caused it. It was never released.

**How it showed.** Under `ts,symbol,bid,ask` in nanoseconds, updates of one side were skipped: 524 of 4,500 quotes were read, with exit 0. Times as YYYYMMDDHHMMSSmmm fell in 1970.

**Cause.** The headings and the length of one cell decided that comove wrote the file, and so that no side is carried and the unit is nanoseconds.

**Fix.** comove writes no empty side and no padded price, so a file with one is a user's, and so is one whose first count would fall in 1970. Only an export skips the search for carried sides.

**Test.** The first four in `tests/e2e/test_sound_files.py`.

**Second attempt.** Sides of 0 in a minority of rows were still withdrawn with no question, since comove wrote the same bytes. It now writes an empty side as `0.000000000`, and only that is withdrawn unasked. Tests: `test_a_plain_file_with_some_sides_of_zero_is_asked_about`, and the one after it.

**Cost.** Such a side looks different in the output of `read` and `gen`. Their files from earlier releases get the question, as they did then.
