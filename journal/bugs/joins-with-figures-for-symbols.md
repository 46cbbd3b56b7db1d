# Later headers with a symbol such as `700` went unseen, and a holiday's row was refused

**Found by** model testers, in [an earlier fix](sound-files-refused-as-joined.md).

**It showed.** After `,DDD,EEE,700`, `,2Y,5Y,1.5Y`, or `,7203,6758` among whole prices, the second file's prices went to the first one's symbols, as in 0.6.0. The row `,Closed,Holiday`, which 0.6.0 skipped, stopped the job.

**Cause.** One cell that looked like a figure cleared a row, and so did one whole price in the sample. Any distinct words condemned it.

**Fix.** A row of which most cells are tickers is a header, whatever the others are. So is one of codes, if one is 1.8 times off all of its column's whole prices in the sample. A row with a cell that ends in `closed` or `holiday` is none.

**Impossible.** `,2502,3086` among prices of that size is a header of Tokyo's codes, or a row that has lost its time, which the manual says is skipped.
Under `--header`, `Date,CCC,DDD` is other symbols, or the same ones renamed, for which that flag is the only remedy. Refusing would leave the second of each unreadable. `tests/bugs/test_unseen_joins.py` has both.

**Cost.** Between two rows of data, `,USD,EUR` is still refused unless the file began with it too. It is also the header of a joined file of exchange rates, which 0.6.0 misread.
So are rows with no time such as `,5M,3K,1.2M`, or volumes among whole prices, which 0.6.0 skipped.

**Tests.** New cases in `tests/unit/files/later_header_test.cpp`, and `CodesAreFarFromWholePrices`. The three joins were expected failures.
