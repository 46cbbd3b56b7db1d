# Some positions files are still taken with no question (open)

**Found by** a fixer, which was a model, in Node, after the fixes of clients3-3 and clients3-4.

**How it shows.** The dialog asks nothing about these:
- sides in unknown words, if some value is negative, if every row has the same word, or under a book's heading;
- a Position beside prices such as `110.5p` under an unknown heading;
- Qty and Price beside a value under an unknown heading that is not their product.

**Cause,** not traced in the code. Probably a negative value is taken to show that the signs give the sides, and a price with a unit is not seen as a number.

**Fix.** None was tried.

**Tests.** Two of `web/test/positions.test.js` are marked `todo`: the negative value, and the pence.
