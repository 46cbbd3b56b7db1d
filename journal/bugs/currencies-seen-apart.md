# Yen were added to dollars after a file of each

**Found by** a tester (a model) of the fix of bug 259.

**It showed.** After a file in dollars and one in yen, a file of that layout with both was accepted with no question.

**Cause.** Each currency was a ground of its own, and the grounds of accepted files are joined.

**Fix.** The set of a column's currencies is one ground.

**Test.** "currencies that were accepted apart are asked about together" in `web/test/positions.test.js`.
