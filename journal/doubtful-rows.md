# Asking about rows, not only columns

## The problem

[The dialog](positions.md) asked about columns, and then decided alone what each row was. Trying it
with more sheets found silent errors in just those decisions:

| Sheet | Gross read | Right | The rule behind it |
|---|--:|--:|---|
| Books named `Long-Short`, `Long Value`, `US Equity Total` | 1.5 M | 8.5 M | A book whose name is made of a total's words is a total |
| Books under `Portfolio Code`, or in section rows | 1 M | 11 M | No known heading means one book, and a book is netted |
| A book named only on its first row | One position in it | | An empty cell means no book |
| `Long Market Value` chosen as the value | No shorts | | A value of 0 is a position of 0 |

A cash line was the opposite fault: the file was refused, and the only remedy was to edit it.

## The options

**More words.** Adding `Portfolio Code` to the known headings mends one sheet, and the next says
`Depot`. No heading was added. The dialog looks at the outcome instead: if a symbol is both long and
short, and any column or the section rows would part the two, it asks for the books. If they are
still together after that, it asks whether to net, and gives both figures. A layout that it cannot
split at all, such as sections marked only by blank lines, so still gets the right gross.

**A tick box on every row.** It can express anything, but the preview has 100 rows and a book can have
200,000, and it does not say which rows to look at.

**A question for each kind of doubt** was chosen. These come after the columns, because they need the
amounts. None has a default. One answer covers all the rows of its kind, so a sheet with both a
cash line and the ticker CASH cannot be expressed, and must be edited.

Shorts in a column of their own could have been a case in every rule. Instead the sheet is rewritten as
if it had one signed column, and the rules for sides, totals and currencies never learn of it.

## Where the line between asking and deciding lies

A total is left out unasked if its symbol cell says so plainly (`Grand Total`), or if it has no real
symbol and sums two or more rows. Equalling one row proves little, as two positions are often of one
size, so that is a question unless the row has no words but a total's. `TOTAL` is a ticker in India, and
so is asked about whenever it is no sum. A row with a real symbol is never dropped unasked. It is
asked about if its book is just `Total`, or ends in Total and every one of its rows is that symbol's sum over the other books.

## What went wrong

All the new tests passed, and a further batch of 27 sheets still found four silent misreads:
`Long Market Value` beside a `Net Market Value` and no column of shorts; a book's name in the symbol
column with its subtotal beside it; a cash line whose symbol is `USD`; and the shorts chosen as the
value with the longs as the shorts, which turned every sign. Each is now a question or a refusal. That
is the second time that a fresh batch found what the tests had not, so expect a third.

Two old tests had fixed a guess in place: that a symbol's rows are netted, and that an empty side under a
Short is long. Both sheets now raise a question.

Letting unreadable rows be skipped opened a hole of its own. `SHORTS` alone on a line used to stop the
file. Once it could be left out, the unsigned values below it would have become longs, so rows with no
amount now count among the notes that can speak of shorts.

Reading 200,000 rows took 6.0 s against 3.8 s before, in Node on a busy machine, one run each.
