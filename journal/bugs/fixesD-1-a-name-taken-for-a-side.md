# A long whose name holds "Short" was booked as a short

**Found by.** A model tester of this round's fixes, before any release had it.

**It showed.** `Vanguard Short-Term Bond ETF` under `Holding` made a net of +570 out of +1,570, with no question.

**Cause.** To notice more shorts, an earlier fix looked for the word anywhere in a cell. The same loose test then
decided that a column could be used unasked, and every other word in it was read as long.

**Fix.** The loose test only raises a question. A column is used unasked if its cells are sides and nothing more.
In a column that names both sides, any other word makes its row unreadable.

**Test.** `web/test/positions.test.js`, "makes no short unasked" and "an unknown word among longs and shorts".

**Cost.** Such a file gets one question, where 0.4.0 read it rightly with none.
