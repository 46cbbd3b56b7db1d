# Sound files were refused as joined, and some joined ones were still misread

**Found by** a model tester, in [the fix for joined files](joined-files-mislabel-prices.md).

**It showed.** A row of names such as `,Apple Inc,3M Co`, a footer such as `,1.2%,-0.4%` or `Date:,14 March 2025`, and a repeated title `Time,UTC` each stopped the job, and no flag helped. 0.6.0 read them.
But the later headers `,NA,RY,TD` and `,7203,6758,9984` were passed over, and so was any under `--header`.

**Cause.** A row was judged by its own cells alone. One missing word or number cleared it, and any other distinct cells condemned it.

**Fix.** Only a row between two rows of data can be a later header (`JoinCheck`). It is none if the file began with it too, or if the first headings come again below it.
Blocks are parsed apart, so each only marks such rows, and the census judges the marks in order. A row with no time needs a name and no figure among its cells, or codes of four to six digits in a table whose prices have fractions.
Under `--header`, a later header counts if the heading of a column that is read has moved.

**Not chosen.** Refusing every changed heading under `--header`. That flag is how one reads a join whose columns were renamed, and a new name looks like another symbol.

**Cost.** A follower that gets such a header ahead of its rows calls it a bad row. With `--skip-bad-rows` it stops at the first row below.

[A later fix](joins-with-figures-for-symbols.md) took up symbols that look like figures, and says what is left.

**Tests.** `tests/unit/files/later_header_test.cpp`, of which four failed before the fix.
