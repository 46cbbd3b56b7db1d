# A site's Kafka feed needed the main log to start

**Found by.** A model tester of the clients, in 0.8.0.

**It showed.** With the main log down, `feed kafka://.../east` gave up after 30 s, though the site east had its lines.

**Cause.** It read the settings from the log of the line `default`, which it does not feed.

**Fix.** It asks the log of the first partition's line.

**Test.** `tests/kafka/test_kafka_sites.py`.

**Cost.** None.
