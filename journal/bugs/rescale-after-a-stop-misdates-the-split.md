# After an interrupted feed, a split was logged too early

**Found by** a model tester of release 0.6.0. The vendor's next file had its history adjusted. The split was dated at a bar that the log held at its old price: 0.09 for 0.90.

**Cause.** `feed` asked for the last sealed prices, so it took stored bars that were not sealed for new ones.

**Fix.** A summary also gives the open prices up to the floor of the line that asks. `feed` asks its site's log too, and asks when nothing is sealed yet.

**Wrong guess.** Taking the newest open price of any line. A line of ticks that is ahead would then hide the split from a line of daily bars.

**Cost.** Two fields of the archive's protocol. **Test.** `test_a_split_follows_the_last_stored_bar_though_that_is_not_sealed` in `tests/e2e/test_splits.py`.
