# Reading a book of positions

## The problem

The first reader took the first heading that it knew, from a ranked list, and stripped whatever stood
in brackets. Sheets that were all long 80,000 and short 65,000 came out as a gross of 7 (a percentage
column outranked the money), 145 (`$000` was stripped as a unit) and 14.9 million (`Amount (USD)` was
multiplied by a price). Each gave plausible bars and no error. Its motto had been "refuse rather than
guess", but it applied that to numbers only, and the guesses were all about columns.

## What was chosen

A longer ranked list would have mended those sheets and failed on the next. So the reader now makes
nine separate choices, and each is either proposed or a question. The rule for asking is about
outcomes and not headings: two candidate columns that give the same values, signs or split into books
are one candidate. That is why a Side column beside a signed quantity that agrees with it costs no
question, and a Buy/Sell column that contradicts Long/Short does.

A second batch of made-up sheets, written after all tests passed, still found four silent misreads: a
contract multiplier, an exchange rate, a side given as 1 and -1, and two dates in one file. Each was a
column that changes the money and that the reader had no name for. They are now questions or choices.

The dialog appears even when there is no question. It costs one key, and it is the only defence
against a heading that nobody foresaw.

| Case | Options | Choice |
|---|---|---|
| `AC US Equity`, `BRK B` | Strip suffixes and try dots; or name them | Name and total them. A wrong match is worse than none, as `AC FP` and `AC US` are two companies. |
| How the page knows the feed's symbols | Ask about the user's; or read them all | Read them all, on a timer that ignores positions, so no request depends on the book |
| `Position` or `Amount` beside a price | Shares, as before; or ask | Ask. Sheets use both meanings, and the error is a factor of the price. |
| `Net`, `Total SA`, a row with no symbol | By words; or by arithmetic | Such a row is a total only if it equals a sum of its neighbours. The first test of this failed by chance, with `Total SA` at 40,000 above a lone long of 40,000. The dialog lists what it left out for that reason. |
| Several currencies | Convert; refuse; keep apart | Keep them apart as books. The page has no rates. |

## Decoding and parsing

`FileReader.readAsText` is the one call. `Blob.text` and `TextDecoder` would not do, as only the first
lets a byte order mark choose UTF-16, which spreadsheets write as "Unicode text".

That drops the old fallback to Windows-1252, whose `£`, `€` and no-break space now arrive as U+FFFD.
Ignoring that character looked safe, until we saw that the en dash arrives the same way: a short would
turn long. So it is ignored between digits, and at an edge only if every amount has it alike. Otherwise
the user is asked for the encoding. That still let through a column that mixes `£` and `€`, and one in
which every amount is a short with an en dash: all their signs look alike. Asking about every such file would
have cost each plain sheet in pounds a question. So the file is decoded a second time, as Windows-1252, and
the user is asked only if that would change a sign or split the currencies. The second reading is never used.

| Library | For | Against |
|---|---|---|
| Papa Parse, csv-parse | More options, by their descriptions; neither was run | Only in npm, so building the binary would need npm and a network |
| d3-dsv | In Debian, with its licence; one module of 4.8 KB with no imports | Strict about quotes, and reports no errors |

d3-dsv was chosen. Three replacements before it keep padded and partial quotes working, and a count of
quotes catches one that would swallow the rest of the file.

Of 129 resaved forms of two sheets (separators, encodings, titles, number styles), the old reader got
102 right and the new one 100, and neither misread any. The two lost had a stray NUL, which the test
for workbooks now looks for only at the start. A sheet of 200,000 rows (6 MB) took 2.2 s in Node on a
shared, busy machine; the dialog repeats most of that work at each change.
