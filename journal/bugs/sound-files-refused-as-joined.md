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

**Left.** Those new names under `--header`, and codes with no heading of the time among whole prices, which look like prices with no time: `tests/bugs/test_unseen_joins.py`.
So are later headers with one symbol that looks like a figure, such as `,DDD,EEE,700` and `,2Y,5Y,1.5Y`, whatever the prices. No fix was tried for those.
Between two rows of a table with no heading of the time, a row such as `,Closed,Holiday` is refused, since they may be symbols. So is one of codes, and under any header one such as `,USD,EUR` or `Time,UTC`. 0.6.0 skipped them, and `--header` still does.

**Tests.** `tests/unit/files/later_header_test.cpp`, of which four failed before the fix.
