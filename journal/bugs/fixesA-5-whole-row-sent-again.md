# A whole last row was taken for a torn one, and stored twice

**Found by.** A model tester of this round's fixes.

**It showed.** The file had grown by a slightly older row.

**Cause.** Any other quote at the last one's place counted as [its correction](077-torn-last-row.md).

**Fix.** It must have the same time and symbol. Otherwise the file counts as edited, and nothing is sent.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_whole_last_row_is_not_sent_again_for_an_earlier_one_after_it`.

**Cost.** A file whose stored last row was cut in its time or symbol does not resume.
