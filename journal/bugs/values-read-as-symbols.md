# A list's values were read as symbols

**Found by** a model that saved seven lists again as spreadsheets and people do, and compared the readings with those of release 0.6.0.

**How it showed.** Positions without a known heading gave their values as symbols if one cell was empty, an error or had an exponent. `7203,TOYOTA` gave the names. `XOM,n/a` in the first row was refused, and 0.6.0 had read it.

**Cause.** Rows that were no clean table were taken for rows of symbols.

**Fix.** They are refused if most end in a figure. Exponents are figures, and `n/a` is no heading. Numeric codes beside long words are refused.

**Cost.** Rows of several symbols that mostly end in a numeric one need a line for each.

**Test.** Five cases in `tests/traces/lists/cases.json`, for the command line, Python and the screen.
