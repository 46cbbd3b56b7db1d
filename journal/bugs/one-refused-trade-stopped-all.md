# One refused trade stopped all others

**Found by** a tester (a model), with `two_spellings_of_a_symbol_stop_books_follow_for_good` and `python_follow_drops_good_trades_beside_a_refused_one`.

**How it showed.** A file with `XOM` and its alias `XOM.N` ended `books follow` at each start. In Python, a row with an empty symbol raised, and took the good trades beside it along.

**Cause.** Both clients kept the newest value of each spelling, not of each position, and took any 400 that named no book as fatal.

**Fix.** Both send trades in the order of their lines, and halve a batch that gets such a 400 until the one bad trade can be named. That also covers a book which is called by its name and by its id.
Halving alone would take a position through its older spelling's value at each start, so the command reads the aliases for its first batch, and drops older spellings.
At first both clients kept those aliases for good. A tester (a model) ended an alias under a running `follow`, which then dropped a trade in silence.
A bad symbol in line 1 and an endless line are now bad lines like any other.

**Cost.** One more request at the command's start. Python's `follow` warns of a value such as NaN and counts it, where it raised `ValueError`.

**Tests.** The other four in `python/tests/test_following_trades.py`. `test_books_and_rules.py` expected that `ValueError`, and now expects the warning and the count.

**Another case,** found by a tester (a model). One new symbol in a full book took the book's other trades with it. A refusal for a limit is now halved too. The test is `test_a_full_book_takes_the_trades_that_fit`.
