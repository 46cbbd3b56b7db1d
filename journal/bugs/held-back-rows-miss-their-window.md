# Rows that were held back missed their window

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** One file of a folder ended in a cut row. The minute was sealed without 110 whole rows of the others, and was not marked. If the cut row was its file's first, the next run called the folder edited.

**Cause.** The first came with [holding rows back](held-back-row-stops-a-folder.md): that looked like the source's end, so the line was ended. In the second no time was known, so nothing was held back.

**Fix.** The line stays open. A row of unknown time holds back all. A run that holds back more than an earlier one has sent says that a row is cut, and no longer that the input was edited.

**Cost.** Such a run does not wait for results, and its line is named missing until the next.

**Test.** `test_rows_that_were_held_back_count_for_their_own_window` and the next, in `tests/e2e/test_owed_rows.py`.
