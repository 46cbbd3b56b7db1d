# One batch of trades ended each publisher

**Found by** a model that reviewed the design of 0.8.0, and then showed it on the program.

**How it showed.** A user with a name of 79 bytes traded once in each of 10,000 books. Each publisher that got the batch exited.

**Cause.** The limit counts books' names, and the change held their ids twice, in the trades and in the audit lines. `CatalogClient::change` threw at 2 MiB, from a timer.

**Fix.** Too large is now a verdict of the client, for all 13 callers. The batch also fits: of more than 2,000 books, the audit lines have the names that were given. A large batch is not pooled with others.

**Tests.** `Catalog.TooLargeIsAnAnswer`, and `test_the_largest_batch_of_a_user_with_a_long_name_is_made` in `tests/operations/test_private_books.py`.

**Cost.** A search of the audit trail for a book's id misses such a batch by its owner. One for its name finds it.
