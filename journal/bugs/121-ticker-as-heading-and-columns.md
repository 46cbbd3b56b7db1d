# A ticker spelled like its heading was dropped, and Columns did not outlast a reload

**Found by.** A model that tested positions.

**How it showed.** `SYM` under the heading `SYM` was left out. After a reload there was no Columns button, and using it
gave an old file the present time.

**Cause.** Any row that repeated the symbol's heading counted as a heading. Only the positions were remembered, and the
time was taken at each reading.

**Fix.** A row with an amount is no heading. The time is taken when the file is loaded. Remember also stores the file
and the answers, under `source`, and gives that up first if room is short.

**Test.** `tests/browser/test_broker_files.py` and `tests/browser/test_tabs.py`.

**Cost.** Remember stores the whole file, up to 2 MB. A larger one has no Columns after a reload.
