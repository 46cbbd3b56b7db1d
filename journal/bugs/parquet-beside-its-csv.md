# A table beside its CSV was stored twice

**Found by** a model that tested the files of other programs. A folder with `day.csv` and `day.parquet` gave 2,400 quotes for 1,200, with exit 0.

**Cause.** Copies were known by their headings and lines of text.

**Fix.** Files are also [compared by their quotes](../same-quotes.md). An exact copy is left out, an equal bar counts once, and a shared stretch of ticks stops the job.

**Tests.** `tests/unit/files/copies_test.cpp`, and `test_a_table_beside_its_csv_is_read_once_or_refused` in `tests/e2e/parquet_cases.py`.

**Cost.** A folder takes about 15% more processor time, and one with a copy is read twice.

**Found later,** by a second model. JSON with times cut to milliseconds was read beside its CSV, since names were compared only between Parquet and text. Any two forms now are.
And 4 of 10 shuffled tables of 200 pieces were refused, since among 19,900 pairs some share three trades by chance. The least stretch now grows by one for each fourfold of the pairs that share quotes by chance.
The tests are `Copies.JsonWithRoundedTimes...` and `Copies.ManyPieces...`.
