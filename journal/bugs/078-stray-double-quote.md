# A stray double quote silenced `feed --follow`

**Found by.** Model testers of release 0.4.0 (reports).

**It showed.** No row after `Acme "A shares` was stored, and the exit status was 0.

**Cause.** The search for row ends took a quote after any space or separator as opening a cell. The parser does so only
at a cell's start, and only if the cell closes properly.

**Fix.** `first_row_size` and the parser share those rules. An endless input cannot show that a quote is never closed,
so a follower also gives one up once a later line parses as quotes. What is left unfinished at a stop is reported.

**Test.** `tests/unit/files/row_end_test.cpp` compares the cuts with the parser on 100,000 seeded texts;
`tests/e2e/test_feeding_whole.py`.

**Cost.** A row whose cell starts with an unclosed quote waits for the next row.
