# Some positions files are still taken with no question (narrowed)

**Found by** a fixer, which was a model, in Node, after the fixes of clients3-3 and clients3-4.

**How it shows.** The dialog asks nothing about these:
- sides in unknown words, if some value is negative, if every row has the same word, or under a book's heading;
- a Position beside prices such as `110.5p` under an unknown heading;
- Qty and Price beside a value under an unknown heading that is not their product.

**Cause.** One negative value was taken to show that the signs give the sides, and a price with a unit was not seen as a number.

**Fix.** A number with a word or mark beside it may be a price, and so may a bond's `99-31` or `99.5%`. A column of unknown words is asked about in spite of negative values if these are few (one, or a fifth of the rows) and all lie under one word that positive values have too, or if its heading speaks of sides.

**Left open.** Unknown sides under an unknown heading, where the negative values are many, or lie under several words or under a word of their own. Cell for cell that is a signed book with a column of styles or regions, so only asking about every such book would catch it. The other cases in the list above stay too.

**Tests.** `web/test/positions-doubts.test.js`, and two of `web/test/positions.test.js` that were marked `todo`. One of the former is marked so for what is left open.

**Cost.** One more question for a signed book whose few shorts all share a word with some longs. A first version asked however many they were, and so about ordinary books with an asset class or two sectors.
