# Two rows under a wide table's header make the names its symbols

**Open. No fix was tried,** for lack of time, and the cause was not looked for.

**Found by** a model tester. 0.6.0 does it too.

**How it shows.** A file starts with the rows `Date,AAA,BBB`, `,Apple Inc,Boeing Co` and `,USD,EUR`. It is read with the symbols `Apple Inc` and `Boeing Co`, and exit 0.
With only one of the two lower rows, they are AAA and BBB.

**Test.** `tests/bugs/test_rows_under_a_header.py`.
