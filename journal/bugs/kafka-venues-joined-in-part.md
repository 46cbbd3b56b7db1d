# Venues in several partitions gave prices that never existed

**Found by.** A model tester of the connectors, in 0.8.0.

**It showed.** Two venues quoted a falling symbol, in a topic with no keys. A bid that was replaced in one partition stayed in force in the other, with no warning. Bids and asks in two partitions gave no quote at all.

**Cause.** Each partition has a book of venues of its own, and nothing asked that it have all of a symbol's rows.

**Fix.** `SpreadCheck` stops the run before such a quote is stored. [Why it does not join them](../kafka-spread-symbols.md).

**Test.** `tests/kafka/test_kafka_venues.py`.

**Cost.** Such a topic is refused. Partitions with venues read a backlog abreast, which took about 1.6 s for 480,000 messages against 1.1 s.

**What the fix broke.** A second model found that producers move to an added partition one by one, so a symbol's times overlap, and even `--skip-lost` never went on. Nor did an upgrade whose lead-in had such rows.
An overlap that earlier runs have dealt with is now passed. With `--skip-lost`, one of up to ten minutes is a move if the old partition then lacks the symbol for as long again. The feed holds its quotes in memory and reads on until it knows, and stops if the topic ends first.
Prices within that overlap are of some venues only, as a warning says. Accepting any short overlap at once would have stored ten minutes of a spread topic. The test is `test_producers_may_move_a_symbol_one_after_the_other`.
