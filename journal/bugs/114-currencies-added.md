# Yen were added to dollars, and pence counted as pounds

**Found by.** A model that tested positions.

**How it showed.** A column headed `Instrument Ccy` was passed over. 1,000 shares at 2500 GBp counted as 2.5 M pounds.

**Cause.** Currencies were looked for only under known headings, and were compared in upper case, which makes GBp the
same as GBP.

**Fix.** `positions/contents.js` tells a currency by the cell: any ISO code, sign or common name, in any column or in
the headings between the rows. Rows in a hundredth, such as GBp or ZAc, are a question of their own, even if all rows
are. Dividing them unasked would be wrong for brokers who put a value in pounds beside a price in pence.

**Test.** `tests/browser/test_broker_files.py` and `web/test/positions.test.js`.
