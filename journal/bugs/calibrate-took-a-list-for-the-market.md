# `calibrate` took a neutral list for the whole market

**Found by** a model tester.

**How it showed.** A market-neutral list of eight names showed a group of six at 0.68. `calibrate --view` said that no setting shows a group.

**Cause.** It makes its own windows from the returns in the view's, and those of a list lack the rest of the market. So the list's own sum was taken out.

**Fix.** It records the whole market's return at each horizon as it reads, and gives that to its windows.

**Cost.** About 110 bytes for each version, for such lists only.

**Test.** `test_a_neutral_list_is_neutral_to_the_whole_market`.
