# A footnote below a fund's holdings became symbols

**Found by** a model tester of release 0.6.0. The list was refused with no hint of the place, or pieces of the note were listed.

**Cause.** Every line below the heading gave its first cell, and a quoted cell could not hold a line end.

**Fix.** In a table, such a cell is one cell, and a row that is only prose is a note. Prose in a full row or in a plain list, and a symbol of over 64 bytes, are refused by name.

**Cost.** None. **Test.** `tests/traces/lists/cases.json`, which the command line, Python and the screen all read.
