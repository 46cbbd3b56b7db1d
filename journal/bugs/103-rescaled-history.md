# Rescaled history makes a false split at the next file

**Found by** a model tester of replay.

**How it showed.** History fed with `--jumps rescale`, and then ten more days, gave a correlation of 0.14 for 0.93.

**Cause.** The prices after a split were scaled, so the log ended at a price that never traded.

**Fix.** `JumpCheck` finds the splits in one pass and scales the prices before them in the next. That alone would move the false jump to the start of a later file that holds a split. So `feed` asks the gateways for their last prices, and a file must go on from them. That also finds a split between two feeds, which nothing saw.

**Test.** `test_rescaled_history_goes_on_in_the_next_file`, `test_a_split_after_stored_prices_is_seen_wherever_the_feeds_are_cut` and `Cuts.RescalingLeavesTheNewestPricesAsTheyTrade`.

**Cost.** A split after stored prices is refused, and the remedy is a new cluster or `--jumps keep`. With `rescale`, `--in-order` reads all before it starts. A summary can carry last prices.

**Not built.** A record that restates a stored price would take such a split out. It needs a new kind of quote in the book, the sites, the twins and the export. Scaling the new file to the cluster's prices would only pass the jump on to the live quotes.

**Left.** A feed without the view token cannot read the last prices, and says so. `--follow` and `--live-from` do not compare.

A split after stored prices has a test in `tests/bugs/test_clients.py`, expected to fail. The returns before it are sealed and right, so only the one across it is at stake. To leave that out takes a record that the log does not have.
