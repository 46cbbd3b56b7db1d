# An undecoded sign hid a second column of money

**Found by** a model that tested the fix of [clients4-1](clients4-1-an-accent-named-a-currency.md), from which it came.

**How it showed.** In Windows-1252, `£ Amount` beside `Market Value` was passed over with no question.

**Cause.** The byte no longer named a currency there, and the two encodings were compared with the amount already fixed by the first.

**Fix.** They are compared under the user's own choices alone.

**Test.** "the encoding is asked about if it changes a choice" in `web/test/positions-doubts.test.js`.
