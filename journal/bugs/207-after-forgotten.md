# `--after` was forgotten if it left out every row

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** The next run, without the flag, sent the rows that the flag had left out.

**Cause.** The flag is kept in the bookmark, which was stored only with quotes.

**Fix.** A run that has left out rows stores a cursor without quotes: at its end, or when a followed file runs dry. If the line has another file's bookmark, that stays word for word, and the instruction goes in a second row of the cursor.

**Cost.** One more record for such a run. Only the last such instruction is kept.

**Test.** `test_after_holds_though_it_left_out_every_row` and the next, in `tests/e2e/test_owed_rows.py`.

**Tried and dropped.** Always replacing the bookmark. A loop over files with `--after stored`, killed within one timestamp of its third file, would lose that file's bookmark at its first file, and then leave out the rest of that timestamp.
