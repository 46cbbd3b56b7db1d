# Brokers' files gave wrong money with no question

**Found by.** A model that tried release 0.4.0 as a user.

**How it showed.** A summary beside its lots doubled a position, a bucket of shorts counted as longs, totals counted as
positions, and the wrong table was read. A dismissed alert stayed silent for new positions, and Remember showed ticked
in a tab whose positions were not stored.

**Cause.** The reader knew totals and sides only by lists of words. An alert's cause did not include the positions or
the limit. Remember was one state for all tabs, but stored only the tab that ticked it.

**Fix.** The reading is held against the file's own sums, and any table can be chosen and any row left out.
[positions.md](../positions.md) and [tabs.md](../tabs.md) have the reasoning.

**Test.** `tests/browser/test_broker_files.py`, `test_positions.py` and `test_tabs.py`.

**Cost.** A book of round numbers sometimes gets a needless question.
