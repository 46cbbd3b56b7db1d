# A fund's holdings became a view of company names

**Found by** a model tester of release 0.6.0. The symbols were under `Holding Ticker`, and `Name` chose the column. Under `ACT Symbol`, the column `ETF` was taken.

**Cause.** Only whole headings were known, the first one won, and a table that had none was read anyway.

**Fix.** Headings have ranks, and the widest row that has a sure one is the head. A column whose symbol never changes comes last.
`Name` and `Security` count only above cells that look like symbols. A table with no such heading, two of them or a second table is refused, and so are numbers as symbols with no heading.

**Cost.** Some odd lists that were read rightly by luck now need a heading. **Test.** `tests/traces/lists/cases.json`, which the command line, Python and the screen all read.
