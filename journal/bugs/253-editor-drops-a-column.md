# The list editor left out half of a paste, in silence

**Found by** a model tester of release 0.6.0. Three lines like `BMG, cc` gave three symbols.

**Cause.** Any column without capitals made the rows a table.

**Fix.** Short words in lower case may be symbols or labels, so the text is refused with both remedies. Taking them for symbols was rejected: `oil` and `bank` are labels, and tickers too.

**Cost.** None. **Test.** `tests/traces/lists/cases.json`, which the command line, Python and the screen all read.
