# A split that no price follows was still dropped

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** After the next file the correlation was -0.16 or 0.21 for about 0.85, with exit 0. The split was dated after the file's last quote, or was all that the file had gained, or came with `--in-order` or through a pipe.

**Cause.** Splits were announced only ahead of a batch that reached their time. Only a sorted file had its splits settled at its end, and only the first of a symbol.

**Fix.** Every input settles them at its end, also a followed file that is stopped at rest. `feed` then announces all that are left.

**Cost.** `--in-order` and `--follow` without `--jumps` now fail at their end for such a split. `--in-order` also fails there for bars that are stamped a bar apart, which it had passed over.

**Test.** `test_a_split_after_the_last_quote_is_announced` and the next, in `tests/e2e/test_splits.py`.
