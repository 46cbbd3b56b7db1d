# A folder never went on after a row that was held back

**Found by** the seeded histories of `feed`, on their first run.

**How it showed.** One file's last row looked cut, so `feed` sent the other rows and failed. Once the row was whole, every run called the folder edited.

**Cause.** Later rows of the other files had been sent, and the whole row sorts before them. Any folder whose writers flush in the middle of rows would do this.

**Fix.** The rows from that row's time on wait with it. A file on standard input is now checked for a writer too, and the second pass over a large file reports a row that it holds back, or a file that has been replaced.

**Cost.** One file whose last row only looks cut holds up a folder's later rows, until it is given a line end. The run fails and says so, as before.

**Test.** `test_a_folder_goes_on_after_a_row_that_was_held_back` and the next, in `tests/e2e/test_owed_rows.py`.
