# A large move hides a second split

**Found by** a model, by reading, and shown on real processes.

**How it shows.** Two splits of 2:1 are announced three days apart, and the price rises by half on the second one's day. That step is a fall of a quarter, and the pair's correlation is -0.97 for 1. With a rise of a tenth it is right.

**Cause.** `Splits::restate` takes a second split the same way for a repeat of the first, unless it makes the return smaller.

**Impossible.** The same two records and prices come from one split that a second person dated otherwise, on a day that fell by a quarter. The manual promises that this counts once.
The two need different returns. A seal cannot refuse, and the announcement comes before the price. [The other rules that were weighed](../checks-0.6.0.md#a-split-that-counted-twice) each fail in a commoner case, and any new one would change old windows' digests.

**Test.** `tests/bugs/test_hidden_second_split.py`, which is expected to fail.
