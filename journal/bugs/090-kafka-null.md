# The Kafka example made up a null ask or time

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** A null ask was stored as the bid, and a null time as now.

**Cause.** `send` takes None for its default.

**Fix.** The example passes over such a message with a warning.

**Test.** `python/tests/test_feed_sources.py`, `test_the_kafka_example_warns_of_a_null_and_makes_nothing_up_for_it`.

**Cost.** None.
