# A sign beside a kind of holding was dropped

**Found by** a model that tested the second fix of [fixesI-3](fixesI-3-two-questions-lost.md), from which it came.

**How it showed.** `Equity (+)` and `Equity (-)` under Type were all longs, with no question.

**Cause.** Only a cell's letters and digits were compared with the known kinds.

**Fix.** A cell is parted only between two words, so any other mark makes it unknown.

**Test.** "kinds of holding in several words are no sides" in `web/test/positions-doubts.test.js`.
