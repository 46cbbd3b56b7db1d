# Without the view token, a daily file's stated split was dropped

**Found by** a model that looked for [the mistake of `send_frame`](daily-frames-drop-a-split.md) elsewhere.

**How it showed.** `feed --jumps rescale` warned that the quotes were not checked, and exited 0.

**Cause.** A ratio is held against the price before it, and the feed token cannot read that.

**Fix.** A new row that states a split at its symbol's first price is then refused, with the remedy.

**Cost.** Such a producer needs `comove split` and `--jumps keep` on that day, or the view token.

**Test.** `test_a_split_that_cannot_be_checked_without_the_view_token_is_refused` in `tests/e2e/test_splits.py`.
