# The Kafka relay misjudged its source

**Found by.** A model tester of the connectors.

**It showed.** While a broker was down its line said that it was idle, so results lacked its quotes and named nothing.
After a topic was made anew, it skipped the first messages. One deeply nested message stopped it at every start.

**Cause.** An empty poll was taken for a quiet market, a cursor was a bare offset, and RecursionError was not caught.

**Fix.** After a quiet second it asks the broker for its last offset, and holds the line until it has all. The cursor
has a checksum of the last message, which is read again at a start. The error is caught.

**Test.** `python/tests/test_feed_sources.py`.

**Cost.** A request to the broker for each quiet second. A last message that Kafka has deleted cannot be checked.

**Failed attempt.** At first the line was held only after that request had failed, and results still named nothing. It
is now held during the request too.
