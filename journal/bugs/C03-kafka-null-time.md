# The Kafka example stamped a null time as now

**Found by.** A model reviewer of release 0.4.0.

**It showed.** No warning came.

**Cause.** As in [the null ask](090-kafka-null.md).

**Fix.** The same.

**Test.** The same.

**Cost.** None.
