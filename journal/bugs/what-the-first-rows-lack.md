# What a file's first rows lacked was ignored for good

**Found by** a model that tested the files of other programs. A company that listed after the first 2 MiB of a yfinance table was read by its Close, and a `split_ratio` that the first line of JSON lacked was dropped. Both gave false moves with exit 0.

**Cause.** An empty column of adjusted closes was passed over, and never looked at again. JSON asked about late symbols, sides, venues and times, and no other field.

**Fix.** A symbol with no price yet is read as the others are. A column of closes that lost only for being empty is watched in every row, in long tables too, and stops the job once it would have won.
JSON also asks about splits, adjusted closes and suffixes.

**Tests.** `tests/unit/files/late_columns_test.cpp`.
