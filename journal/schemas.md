# A file proves its schema, and the reader obeys it

Session 1. Six of release 0.7.0's known issues, and three later bugs, were guesses about a file of quotes. Each earlier fix had added a rule to the
code that also read the rows, so nobody could see what had been decided, or keep it for the next file. Models wrote the test files and judged the results.

## Options

| Option | Outcome |
|---|---|
| Require a saved schema for every layout but a few vendors' | Not built. It deletes the most, but every file from pandas or a spreadsheet would need a step that 0.7.0 did not. |
| Save the resolved layout, with column numbers | Not built. It is a second vocabulary beside the flags, and pins a wide table's symbols. |
| Save the flags, and let the old code skip what they settle | Not built. Nothing would show that the file holds every decision. |
| **Complete the flags from what the file proves, and build the layout from those alone** | Chosen. `describe_table` fills in a `Schema`, and `apply_schema` makes the layout from it, with or without `--schema`. `describe` reads its input again by the text that it is about to write, and compares the quotes. |

Some flags also silenced a check. A saved `row-order` would have hidden the end of summer time in November, so that meaning is now the key `unsorted`.
A saved `bar-seconds` still silences the check for bars that are a step apart, and a saved `time-column` the one for an added date.

## The rules that replaced the guesses

| Case | Was | Is |
|---|---|---|
| Rows above the data | One row without digits was units, and only yfinance had two rows | All rows are ranked as symbols, and a tie stops. A column of numbers with no symbol stops. |
| Headings among the data | 240 lines weighed each row, down to the size of its prices | Any row that could be headings stops, and `--one-table` chooses: 95 lines. |
| A follower's first row | Four guesses, each watched by its own code | Its opening is described again as it grows, and the two layouts are compared. |
| Bars of one time | A minute's | `--bar-seconds`, or a schema |
| Two prices at the only time | Oldest first | `--row-order`, or a schema. The plain format defines its order. |
| A date beside words in a folder's name | The day | `--date` or `--date-pattern` |
| The second 01:00 hour | A row within 10 minutes of the first pass was in it | It is, only if the clock then steps back. |
| Closes a day late | Unseen | Seen if the moves or the weekends are a day late too. `--stamp end` states it. |

No file can prove three things: that a last price with no line end is whole, that the date in a file's own name is its day, and how closes are dated if they trade
every day and move apart. They are assumptions, with `tests/e2e/test_unknowable_files.py`. To refuse the first would refuse what many editors save.

## Compared with 0.7.0

| Inputs | Same outcome | Newly read | Newly refused | Other quotes |
|---|--:|--:|--:|--:|
| 1,622 variants of 29 samples | 1,417 | 205 | 0 | 0 |
| The 29 inputs that 0.4.0 got wrong, at three steps | 87 | 0 | 0 | 0 |
| 169 tables as pandas saves them, or written in R's forms | 94 | 75 | 0 | 0 |
| 1,795 readings by the tests of files | 1,740 | 24 | 31 | 0 |

One of the 205 was misread, and is now refused again (see below). The 24 use new flags. The 31 are the cases of the table above, in random pieces of files and in their own tests, and the false alarm about weekends below.
Twenty of the pandas tables are still refused: transposed, melted and stacked ones, and some saved with `index_label=False`. R itself was not run.

## What failed

- **The code did not shrink.** The aim was 500 lines less. The readers grew by 308 lines, and the command and its flags by 246. Later headers and the follower's guesses lost about 280.
  The estimate had assumed that files prove nothing and that an open last row is refused. Once ordinary files need no flag, each remaining rule either reads a file that has one reading, or refuses one that would be misread.
- The first ranking took the ticker `T` for the time's heading, so every pivot with that stock was refused. Real pandas output showed it, and the unit tests had not.
- The fix then read R's `"AAPL","MSFT","T"`, above rows whose last cell is empty, with each price under the next symbol. The variants showed it.
- Five days from Tuesday to Saturday looked like closes a day late, in a piece of a file that has all seven. It now takes ten.
- Refusing all bars that have no two rows of one symbol refused two symbols a minute apart. It now takes one time, or a grid of five minutes.
- Comparing a follower's `missing-side` at once stopped books that have one side before the open. The old rule of eight changes of side came back.

Parquet would enter as JSON does: a source that gives a table's rows and states a part of the schema.
