# Two positions files lost their questions

**Found by** a model that tested the fixes of clients3-4 and clients3-13.

**How it showed.** `Options purchased` and `Options written` were all longs, and the headings `Code,2025` became a position of 2,025.

**Cause.** Any cell with a word such as Options in it counted as a kind of holding. Any short heading beside a number counted as a ticker.

**Fix.** Only a whole cell is a kind of holding. A ticker is in one letter case, and a first row with a heading of symbols and a year or date is the headings.

**Test.** `web/test/positions.test.js`: the marks under `Kind`, and "a ticker that is spelled like a heading starts no table".

**Cost.** A file with no headings that begins `SYM,2025` asks for its column of values, and takes that row for headings.

**Two regressions of this fix,** seen by a model in Node. `SYM,200000` was taken for a dated heading and lost, and `US Equity` or `Cash Account` brought a question about sides. Now the date must be a real one from 2010 to 2039, a row that is still taken for headings is listed as left out, and a kind of holding may have known words that narrow it. `web/test/positions-doubts.test.js` shows both.
