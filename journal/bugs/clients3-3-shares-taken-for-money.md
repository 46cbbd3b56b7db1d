# Shares were taken for money beside a price with an unknown heading

**Found by** a model that tested the clients.

**How it showed.** A `Position` beside `PX_LAST` or `Closing Price` gave a gross of 8.50K for 333K, with no question. Of `Price` and `Last`, the first was taken.

**Cause.** A price was known only by eleven headings, and one of several was preferred.

**Fix.** An amount that may count shares is asked about beside any unused column of numbers. A price is asked about if another column differs from it and is named like a price or is near it. A column of round numbers beside shares and a price is asked about as a contract's size.

**Test.** `web/test/positions.test.js`: "an amount beside ... may count shares" and "of two prices that differ".

**Cost.** One more question for a file of shares with several prices, such as a bid and an ask, and for money under `Amount` beside other numbers.
