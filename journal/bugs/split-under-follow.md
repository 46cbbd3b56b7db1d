# A follower stored a split as a move

**Found by** the model that fixed splits across files, which left it as a known issue.

**How it showed.** `feed --follow` stored a daily close of half the last, with exit 0, where `feed` stops.

**Cause.** A stream checked only the splits that its rows state, and not against the cluster's last prices.

**Fix.** At a step of over an hour, each bar is held against its symbol's last, in the stream or in the cluster. The rows before it are stored.
At a shorter step a split lies in a night, which makes no return.

**Test.** `test_a_follower_stops_at_a_split`.

**Cost.** A true move of 1.8 times ends such a follower too, until it is given `--jumps keep`. Its rows are parsed one by one.
