# A Kafka partition with no quote yet had no cursor

**Found by.** A model tester of the connectors, in 0.8.0.

**It showed.** A first run with `--after` met no quote. The next, without the flag, stored the ten older quotes a second time. Messages that Kafka deleted between two such runs were lost unsaid.

**Cause.** The cursor holds both the offset and `--after`. It was sent only once a message had given a quote, so that wrong flags would skip nothing for good.

**Fix.** The start is stored at once, marked `untried`, and only moving on waits for a quote. A partition with no cursor takes `--after` from the others, which covers new partitions, lines of 0.8.0, and a kill between two cursors.
A partition of heartbeats alone would now have stopped a run once retention passed its start. So another partition's quote also proves the flags.

**Test.** `tests/kafka/test_kafka_restarts.py`, the first four.

**Cost.** After a first run with wrong flags, retention can make the next ask for `--skip-lost`. 0.8.0 refuses the longer cursor.

**Not chosen.** Asking the broker for the oldest offset at the start. One broker that is away would stop the run, and a compacted topic's first gap would count as a loss.

**What the fix broke.** A second model found that a partition whose prices had unknown names passed for one of heartbeats, so the flags that its warning asked for stored nothing.
The cursor now stays once a skipped message names a symbol, has a number with a fraction, or is no JSON. The test is `test_a_partition_of_unknown_prices_waits_for_its_flags`.

A third model got past that with whole prices, and a symbol under `code`. The rule listed signs of a quote, so what it did not list was lost. It now lists the exception: any digit outside the time holds the cursor, unless the message says `heartbeat`.
A heartbeat with a counter and another name holds it too, as in 0.8.0, so retention can then make a restart ask for `--skip-lost`. Reading such a partition again from its start at each run was weighed: it needs no guess, but would hide what retention took in between.

A fourth model showed that this was a step back after all: 0.8.0 went on after retention had taken `{"type":"ping","seq":7}`, and the new rule stopped. A sequence number is no price, so its digits now count no more than the time's.
`keep-alive` counts as `heartbeat` does, and so do `ping`, `pong`, `hb` and `alive` in a field such as `type` or `op`. In any field they would have passed over the stock PING. A keep-alive with other digits and none of these words still holds the cursor, which loses nothing.
The tests are `test_a_partition_of_numbered_heartbeats_moves_its_cursor`, and the case PING of the one above.
