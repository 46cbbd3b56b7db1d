# Adjusted closes that rose on the day of a split got a reverse split

**Found by** a model tester of release 0.6.0. `5:4` beside a rise of 13% was logged as 4:5.

**Cause.** The ratio lost its direction when it was read, so that files which write old shares for new would work too.

**Fix.** A ratio is new shares for old. The other reading is taken only where the price jumps by 1.8 times or more, which is a split under `--jumps rescale` anyway.
A smaller change the other way is a move, or an error if it is within a quarter of the ratio, where both readings are likely.

**Left.** Adjusted closes that fall by over half the ratio on that very day cannot be told from prices as they traded.

**Cost.** A file that writes a 3:2 split as `0.6667` is refused, where it happened to be read rightly. **Test.** `APriceThatGoesTheOtherWayDoesNotFollowTheRatio` in `tests/unit/files/splits_test.cpp`.
