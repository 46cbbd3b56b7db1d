# What a confirmed layout of positions covers

Session 1.

**Problem.** A user confirms a file's columns once, and later files of that layout open ready to use. A tester (a model) confirmed a
file with only longs, said that an empty side meant Long, and then loaded one with `Short` and an empty side below it. The net was
+760,000 where it should have been −180,000, and nothing was asked. A column `IsShort` that had held only 0 did the same.

| Option | Result |
|---|---|
| More words that mean "short", as in 0.7.0 | Each fix covers one heading. `Flag` or a code such as 2 still passes. |
| Confirm every file in full | Safe, but a daily file takes several answers, and people stop reading them. |
| Remember how each column was used, and ask at the first new use | Chosen. It needs no vocabulary. |

A layout stores clauses such as "“Short Qty” is filled", "“Art” varies" and "“Side” is empty below “Short”". The same clauses are
shown as the reason for asking. A column has at most three, so a layout stops asking after a few files. Layouts of 0.7.0 have none,
and ask once.

**Wrong guesses.**

- At first any new value reopened the choice of the side's column. 0.7.0's test for a new word then had two questions in place of one.
  Now a word keeps its meaning, and only the meaning of a gap is asked again.
- "A gap was seen" is too coarse: one below Long and one below Short can mean different things. So the word above is part of the
  clause, and an answer that contradicts an earlier one discards what was seen.
- Remembering a constant column's value would ask every day about a date.

## Totals with ordinary names

A book was found to be a total only if it equalled a run of books, or some of the nearest twelve. Least squares over all books would find
scattered parts, but costs books² × symbols, in a browser, at each redraw, and finds nothing if a part is missing. It was not built. Instead a
book is asked about if it holds all of a smaller book's symbols, with two values exactly the same. That finds a total of 30 of 60
books in random order, and one whose parts are partly absent. A total of absent books alone cannot be told from a book.

`books load` had lacked four of the screen's checks once it was given one flag: a file's total that does not add up, a row that sums its
lots, a total that is spelled like a ticker, and shorts that are marked in a column while another value is negative. It has them now.
Its test had read only files of one book, so every file of several was refused for another reason.
