# A total with no symbol counted along with a holding that the feed lacks

**Found by** a model tester of release 0.6.0. Count, chosen for one holding, gave +1.80M for +900K.

**Cause.** Rows with no symbol were among those of no instrument. Totals were sought only within a book, and the word Total stood in the column of books.

**Fix.** Rows with no symbol have their own question, and a book of one row is held against all books.
A first try held every row against all books, and asked about a holding that happened to equal two others.

**Cost.** None. **Test.** "counting what the feed lacks counts no total" in `web/test/positions.test.js`.
