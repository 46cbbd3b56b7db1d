# A fetch that timed out ended `feed kafka://`

**Found by.** A model tester of the connectors, who saw it once.

**It showed.** The broker answered a fetch with `REQUEST_TIMED_OUT`, and `feed` exited with 1.

**Cause.** librdkafka passes such errors on although it tries again, and the relay took any error for final.

**Fix.** Those that Kafka calls retriable give a warning, and count as a pause.

**Test.** `test_an_error_that_passes_does_not_end_the_run`.

**Cost.** One that lasts shows as a missing line, and not as an exit.
