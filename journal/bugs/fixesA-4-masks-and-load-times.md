# Two of this round's Python fixes stored wrong quotes

**Found by.** A model tester of this round's fixes.

**It showed.** `send_many` stored what was under a float32 array's mask. Daily bars with an index of dates went by a
column that said when they were loaded.

**Cause.** `asarray` drops a mask. Any column with a time's name [displaced an index of dates](160-index-of-dates.md).

**Fix.** A masked value is refused again. The index stays the time if it has a time's name itself, or if the column
holds whole times of other days.

**Test.** `test_a_masked_price_is_no_price` and `test_an_index_of_dates_outranks_the_time_at_which_a_row_was_loaded`, in
`python/tests`.

**Cost.** An index of dates with a zone, beside times of day, is refused.
