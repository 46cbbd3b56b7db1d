# A Sunday evening's snapshots, and ticks at a midnight without colons, were refused

**Found by** a model that tested fixes, two of which caused it. It was never released.

**Cause.** The check for [prices of one time](fixesF-3-one-date-of-prices.md) took them for closes, and so drew the question about Sunday's bars. The check for bare dates took `20240103 000000` for one.

**Fix.** The first is skipped where nothing gives the prices another date than UTC's. The second counts all the cell's digits.

**Tests.** New cases of `test_snapshots_within_a_day_keep_their_times` and `test_ticks_may_all_be_of_a_days_first_second`.
