# A torn last row was stored as a quote

**Found by.** Model testers of release 0.4.0 (clients, reports).

**It showed.** A pipe that broke in mid-row stored 41 for 412.10 and stopped its twin. A file in mid-write did the same,
and could never resume.

**Cause.** Both readers took the end of the input for a line end.

**Fix.** A followed row is whole only at its line end, and a pipe that closes before that is an error. A plain file's
last row cannot be known to be whole, so `feed` holds it back if the file has a writer (a read lease is refused), has
grown, or the row looks cut beside the earlier ones (`files/last_row.cpp`). Otherwise it is sent, and the bookmark also
keeps the digest without it, so that a later run sends the right quote and goes on.

**Test.** `tests/e2e/test_feeding_whole.py`: the tests of torn pipes and of last rows. `test_following.py` and
`market_test.cpp` had asserted that a pipe's unended row is stored, and now give that row its line end.

**Cost.** A pipe's last row needs its line end. A whole last row that looks cut needs one too. A row that is cut within
its decimals, by a writer that has gone or is on another machine, in a file with varying decimals, is still stored until
the file grows: nothing in the bytes tells it from a finished file.

**Second attempt.** The lease cannot see another user's or machine's writer, which is the usual one. So a file with an unended
last row that changed in the last 2 s is now watched until it has been still for that long. That costs such a file up to 2 s.
Test: `test_a_row_that_grows_with_no_writer_in_sight_waits_for_the_next_run`.

**Why the rest has no fix.** Cut after `412.2` of `412.25`, a file has the bytes of a finished one whose last price is 412.2, and
once its writer has gone nothing else differs either. One must be read whole and the other not, so any rule is wrong for one.
Holding back every unended last row would fail each file that an editor or a spreadsheet saves that way. The test stays in `tests/bugs/test_clients.py`.
