# Pending shares turned a long into a short

**Found by.** A model tester of this round's fixes.

**It showed.** A `Pending Quantity` of -100 beside a `Quantity` of 1000 made a net of -12,000 out of +208,000, with no
question. So did a day's result headed `Net`.

**Cause.** Any heading that could count shares was trusted, and a column with no minus never got to disagree.

**Fix.** Signs give the side unasked only under a heading that plainly means what is held, and only if every other such
column agrees.

**Test.** `web/test/positions.test.js`, "makes no short unasked".

**Cost.** Unsigned values beside a signed `Amount`, `Size` or `Net` get a question.
