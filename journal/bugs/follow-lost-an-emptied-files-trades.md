# `books follow` lost the trades of a file that was emptied during an outage

**Found by** a tester (a model), with `books_follow_loses_trades_when_its_file_is_emptied_in_an_outage`.

**How it showed.** A trade that was written a second before the file was emptied never reached its book, and nothing was said.

**Cause.** It read and sent in turn, so it did not read while it waited for the cluster. It took an emptied file for a new one in silence.

**Fix.** A thread reads all the while, as Python's did already. A line that lives for under the 10 ms between two looks cannot be seen by any reader, so each emptying is now told, with the last line that was read.

**Cost.** A million lines for 100,000 positions took 1.08 to 1.26 s, and 0.77 to 1.50 with 0.8.0 (three alternated runs, on a busy machine). Ten lines took 0.05 to 0.15 s, and 0.04 to 0.09.

**Test.** `test_a_file_that_is_emptied_during_an_outage_loses_no_trade` in `python/tests/test_following_trades.py`.
