# Parquet's types were guessed again from its text

**Found by** a model that tested the files of other programs. Each of these gave exit 0, but for fastparquet's folder.

| File | Gave |
|---|---|
| A column of UUIDs | The file was skipped as no text |
| Spark's INT96 times, with `--zone` | Times that were hours off |
| Databento's headings, and whole prices | 0.000042 for 42,000 |
| `ts,symbol,bid,ask` in decimals | Zeros taken for withdrawn sides, as in comove's own files |
| A book in lists, beside `update_id` | An instrument of that name |
| fastparquet's `_common_metadata` | An error that named no file |
| Two files joined in a pipe | Half their rows |
| A pandas table that DuckDB or Polars had copied | `('Close', 'XOM')` as an instrument |
| A long text that recurs in an unused column | 3.3 GB of memory for 100,000 rows |

**Cause.** The reader saw only the CSV that was made of the table.

**Fix.** `TableTypes` goes along with the text: which columns are floats or nested, and whether comove wrote the file, which its footer now says. Files of 0.8.0 are known by their types and
compression. Bytes of any type become text in one function. An INT96 is in UTC if its writer's notes say so: we first read only Spark's, and files of pyarrow and fastparquet then showed the same fault.
Billionths need seven digits, in CSV too.

We first kept every dictionary undecoded, which made a file with a column of unique ids five times slower (7.2 s for 1.5). Now only those of few or long texts are.

**Tests.** The tests from `test_no_cell_makes_a_file_pass_for_binary` on, in `tests/e2e/parquet_cases.py`.

**Cost.** A user's column `ts` is now written out as a time and parsed again, as one of any other name always was: 25% more processor time. [The times](../same-quotes.md#cost).

**What the fix broke.** A second model found that Databento's billionths, as floats under a dollar, were now read as hundreds of millions. Whole floats of seven to nine digits have both readings, so they need `--price-decimals`.
An empty side no longer proves floats to be whole prices, since it is why pandas makes floats. `test_floats_that_may_be_billionths_are_asked_about` shows both.
