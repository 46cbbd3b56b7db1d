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

## Checking what was read

Three releases each added words to lists, and seven more files were misread without a question: a summary
beside its lots, shorts marked only in a column called Bucket, `Total all books` as a book's name. No list
would have had those words. But every one of the files contradicted its reading, so the reader now looks for that.

| Before | Now |
|---|---|
| A row called Total was dropped unread | It is held against the rows, and is a question if it equals no sum. That also catches a cut-off export, and a side column that nobody has a word for. |
| Three rules for sums, each needing a word | Any row that equals the sum of a run of rows, or of its symbol's other rows, is a question |
| A side column needed Long or Short in half its cells | One cell that says short is a question, as is a heading between the rows |
| The best row of headings won | Every row of words above numbers starts a table, and the user chooses |

**Which sums to try.** Not all subsets, which would match almost any round number. A ticker is held only against
the rows since the last break, and a row that claims to be a total against 100 breaks. Rounding may explain
the square root of the count; half the count, as before, grows too fast for a long book. Of 200 made-up books in
multiples of 10,000, 8 in 100 of 30 rows got a needless question, and 1 in 100 of 300 rows. Three of our own tests were such
books, which taught that a row inside one book is no total of all, and that one equal row in two books is no mirror. If the file's total counts every row, nothing is asked.

We thought of trusting any symbol that the feed carries. But `ALL`, `NET` and `SUM` are tickers.

**Twelve new files,** written by the model after the seven passed, and model-labelled. Ten were right or named their
fault at the first try. One was silently wrong: with desks and a firm as books, no row is half of its symbol's sum.
One was wrong after its question, as a subtotal of a single row hid all later ones. So runs are also sought within
each symbol, and a copy of one row counts once another ticker sums several. All are in `web/test/books`.

**Side by side.** A refusal was shorter. But stacking the halves, with their headings in a new column, lets the
question about "short" do the rest.

**The reader was meant not to grow, and did:** `positions/` from 1,464 lines to 1,560, and the dialog from 377 to 385, less 37 of markup.
The check of sums is 31 lines longer than the three rules that it replaced. Tables and ticks replaced nothing.
A book of 200,000 rows takes 3.4 s in Node where it took 2.6 s, one run each on a busy machine.

## A blind batch, and one view of the sheet

The model wrote 23 more reports before it read the code, all model-labelled. The second column of counts is not blind.

| | Before | After |
|---|---|---|
| Right at once | 2 | 2 |
| Asked about the cause, and the answer gives the right money | 11 | 19 |
| No answer gives it: `DR` and `CR` after amounts, a pivot with a book in each column, and before, `is_short` | 3 | 2 |
| Wrong after a question about something else | 3 | 0 |
| Silently wrong | 4 | 0 |

| Was wrong | The check now |
|---|---|
| `買` and `売`, or `Achat` and `Vente`, beside unsigned values | With no negative value, any column of two words in a foreign file is a question. The user says which is short, which also gave `is_short` an answer. |
| `Leerverkauf`, above a `Summe` that it made wrong | A word that ends a list of tickers claims to be a total |
| Signed shares under `Nominal` | With no negative value, negative numbers under an unknown heading are a question |
| Two days under `Stichtag`; trade and settlement dates | A column that parts several lists of the same symbols is a question |
| A section of "Securities sold, not yet purchased" | `sold` counts inside a phrase, as `short` did |

Asking about two words in every file would cost each long-only book with Cash and Margin a question. So "foreign" means an unknown heading for the value, or letters beyond ASCII.
Foreign sides under English headings, and duplicates that a total counts too, [came later](bugs/clients2-3-sides-in-codes.md).

With these checks `positions/` has 1,456 lines, against 1,560 before them and 1,464 in 0.4.0. Four places had each filtered the rows for positions, and every question dug its cells out of the rows.
Now one `Layout` tells the rows' kinds, and each choice is a function of one view whose columns hold their cells. We ran the old and new readers on 154 sheets with 40 sets of random answers each.
They differed only in the new questions and the order of names in one, after that run had caught one slip of ours: a "short" that stood only in a section's heading.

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

## Confirming a layout, and no more advisers

By 0.5.0 the reader had 2,534 lines, and each search still found sheets that it doubled or mis-signed in silence: a subtotal
with an empty book, a pivot in outline form, a cash fund, two rows of headings, a put. Every adviser had exceptions meant to
save a question, and the misreads lived in those. The reader now has about 1,480 lines, of which 340 parse files and numbers as before.

| Question | Options | Choice |
|---|---|---|
| A known layout | Load it with no dialog; or show the dialog with its columns chosen | Show it. The same export can bring a second date or a new subtotal, and it costs one key. |
| What a layout remembers | Everything; or columns and words for sides | The second. "Add them" was right for yesterday's lots and is wrong for today's two dates. |
| The side | Look for columns that may be sides; or have the user choose whenever a column is unused | The user chooses. It replaces about 200 lines, and ends the unknown words that hid behind negative values. |
| Dates, lots, earlier lists, netting | A question for each; or one about a symbol's repeats in a book | One. All four show as repeats. |
| A row that equals a sum | Leave it out by default; or wait | Wait. Round books have such rows by chance, so neither default is safe. |
| A row with no instrument | Wait; or leave it out by default | Leave it out. It can be in no group, so only the gross changes, and a smaller gross makes alerts come sooner. |
| Such a row once the feed carries it | Count it by itself; or say so | Say so. It has not been through the questions about sums and repeats. |

One list of words stays, for options and for tickers such as CASH. A lone put under its stock's symbol is no sum and no repeat, so nothing else would show it.
Dividing single rows by 100 for pence is gone: `GBp` is now a currency that is kept apart.

Two things were wrong at first, and the old books showed both. Sums of a symbol and sums of other symbols shared one question, and in one book
a real position equalled the two rows above it, so "Leave out" would have dropped it with the subtotals. And of a summary and its only lot, both were taken for the sum.
