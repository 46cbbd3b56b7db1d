# `books follow` set one book's trades in another

**Found by** a tester (a model), with `books_follow_puts_an_unknown_books_trades_in_another`.

**How it showed.** Lines for `Tech+` changed the book `Tech`, with exit 0. `books load --plain` joined the two.

**Cause.** Each label was turned into a name by dropping its marks, and nothing noticed when two labels got one name.

**Fix.** One parser for both commands remembers which label stood for each name, and names and leaves out the lines of any other. That alone would miss a file which has only `Tech+`.
So a label is taken for a name only if its marks do no more than part words, as in `Crédit (EU)`.

**What is left.** `Tech (EU)` in a file that has no other spelling still means `Tech-EU`, as the manual says.

**Cost.** A file with a label such as `Tech+` must now give the book's name.

**Test.** `test_a_label_that_may_mean_another_book_is_named_and_left_out` in `python/tests/test_following_trades.py`.

**A second try.** A tester (a model) broke the first fix. `Tech'` or `(Tech)` in a file's first line still took the book, and then shut out every line of the real `Tech`.
Marks at a label's ends no longer pass for partings, and a book's own name always wins: the other label's waiting trades are then dropped.

A third tester (a model) found that `Tech’` and `Tech＋` still passed, since the marks were looked for before the label was turned into ASCII. They are now looked for afterwards.
