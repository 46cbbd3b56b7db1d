# Files that were joined end to end were read under the first one's headings

**Found by** a model tester.

**It showed.** After `cat a.csv b.csv`, the second file's prices went to the first one's symbols or columns, with exit 0. That took `--skip-bad-rows`, which the error itself advised.
It took no flag if the time had no heading, as pandas writes it, if the symbols differed only in case or in letters beyond ASCII, or under `--where`.

**Cause.** The second header was skipped like any row without a time, and only an equal one was known for what it was.

**Fix.** Every row that gives no time is asked whether it is a header (`later_header.cpp`). One that changes the number of columns or the meaning of one stops the job, also with `--skip-bad-rows`.
A follower first stores the rows above it. A repeated title, row of units or pair of yfinance's headings is passed over, as a repeated header is.

**Not chosen.** Reading on under the new headings. Blocks are parsed apart from each other, and a folder of the files already gives the right reading.

**Cost.** A wide table's symbols must be spelled alike in both headers: `BRK.B` and `BRK-B` were one symbol. [It also refused sound files](sound-files-refused-as-joined.md).

**Left.** A second header is still a bad row if it has no known heading for the time.

**Tests.** `tests/unit/files/later_header_test.cpp`. Before the fix, the program misread such joins with exit 0.
