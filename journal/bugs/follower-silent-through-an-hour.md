# A follower that was silent through the first 01:00 hour had the second stored an hour early

**Found by** a model tester, with [the other times that a follower misplaced](follower-misplaces-rows.md).

**It showed.** With `--zone America/New_York`, the rows 00:59, 01:10 and 02:00 were stored with 01:10 in the first pass, and exit 0. As a file they are refused.

**Cause.** A time is put in the first pass unless the clock has stepped back. A file checks at its end that it saw both passes, and a stream had no such check.

**Fix.** Such a row waits, with all after it (`repeated_hour.cpp`), and the line does not say that it is idle. A step back releases them. So does a row whose second reading is over 10 minutes ahead of the machine's clock,
so a live source waits in neither pass. If the hour or the run ends first, the run fails and names the first row that it left out. Times up to the line's floor or `--after` do not wait, so a follower can be run again over a night that it stored live.

Rows without a price show a step back too. Their times were forgotten at the end of each batch, so the pass of the next row depended on how the bytes arrived. They are now kept, also between a file's blocks.

**Cost.** A stream in a zone with summer time has each time parsed twice, which was not measured. A backlog whose rows were all in the first pass is now refused, as its file is. A pipe's rows that waited in vain are not stored.

**Left.** A step back of up to 10 minutes is taken for a straggler, in files too. So is a row that follows a silence of 50 minutes or more within a file's second pass (`tests/bugs/test_repeated_hour.py`).
Both are the rows 01:02, 01:55 and 02:01, so to move or refuse the one would spoil the other, which is commoner and which 0.6.0 reads rightly.

**Tests.** `tests/unit/files/repeated_hour_test.cpp`, and `test_a_source_that_is_silent_for_the_first_hour_has_nothing_put_there`.
