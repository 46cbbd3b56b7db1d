# Kafka, JSON lines, and a subscription that misses nothing

## The problem

The Python example relayed 22,000 to 38,000 messages a second, and a desk needs 300,000. JSON was refused. A subscriber that was away for 80 s
was told `not kept`, and had to fetch those versions by hand.

## JSON

A second reader would have had to repeat the checks of times, zones, sides, venues and bars, some 9,000 lines. So each JSON line becomes one CSV line,
and an empty one if it is left out, which keeps line numbers true. Numbers are copied as written: through a double, a time in nanoseconds would lose digits.
In a profile, simdjson and the conversion took less than parsing the CSV did.

The columns come from the first message that passes `--where`. Taking the union of a sample would let a stream's reading depend on how it was cut.
The price is a first message that lacks a side. A later bid, ask, symbol or venue that would have been read is therefore an error, even under `--skip-bad-rows`.

## Reading a topic

| Option | For | Against |
|---|---|---|
| One line, with all offsets in its cursor | Any number of partitions | The client must redo the gateways' rules for idle and lagging lines, and results cannot name a partition |
| A consumer group | Kafka finds the standby | Joining takes 3 s, and a kill a session's timeout. Two fences must agree. |
| **A line for each partition** | No new rule. It goes on from the example's cursors. | At most 64 partitions |

Only the last was built. Twins give the standby, with no pause at all.

Each message is parsed by itself, so its offset is exact in errors and a message of several rows is stored whole. The cursor stands still until one
message has given a quote: otherwise wrong flags with `--skip-bad-rows` would pass over a topic for good.

| `bench/files/kafka.py`, two cores | Messages a second | Processor time each |
|---|--:|--:|
| Timed to the last window's seal, 12 partitions | 237,000 to 248,000 | 3.3 to 3.7 µs |
| The same, 32 partitions | 369,000 to 421,000 | 3.1 to 3.7 µs |
| Timed to the last acknowledgement, 60 partitions | 509,000, 539,000 and 572,000 | 3.3 to 3.7 µs |

The first two rows were a wrong measure: they differ by a constant of about 1.7 s, which is not spent reading. Files are parsed at 0.2 µs a row, so
parsing many messages at once could gain a good deal. It was not tried, since a fault must then be traced back to its message.

## Missing nothing

`watch` fills a skip a page at a time. Results that come meanwhile are not queued, since their `age_ms` would go stale: they lengthen the gap.
The position is saved after the brokers have stored the messages, so a kill repeats and never loses.

## What was not checked

No real broker, TLS, SASL or transaction was available. The mock cannot add a partition, so the test swaps in a second mock that has more.
`--after TIME` has no test. A tester, a model, ran five partitions through kills, a pause, a lost broker and a restore, and read all 29,000 quotes back once.
