# An accent in a heading named a currency

**Found by** a model that tested the clients.

**How it showed.** In a positions file saved as Windows-1252, `Quantité` or `Marknadsvärde` counted as money in one currency. Shares were taken for money and yen added to dollars, with no question.

**Cause.** Each byte that is not UTF-8 was a word of its own and a currency's sign. It also cut a unit off its word, so `Köpesumma` was in thousands.

**Fix.** Between letters such a byte is a letter. It names a currency only where a sign stands alone, as in `Amount (£)`. The encoding is asked about whenever Windows-1252 would bring other choices, which also covers a column of `£` and `€`.

**Test.** The first four of `web/test/positions-doubts.test.js`.

**Cost.** The dialog works out two more proposals for a file that is not UTF-8.
