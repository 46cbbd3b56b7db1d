# In a sheet with dates for each name, all were dated by the first

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** `Date,AAA,,BBB` gave no group and exit 0, since the names' holidays differed.

**Cause.** A column with no heading was dropped unseen, and one of numeric dates was an instrument.

**Fix.** A wide table is refused if a column among its prices holds other dates than the row's. Numbers count as dates only if 20 or more run one way.

**Test.** `tests/e2e/test_own_dates.py`.
