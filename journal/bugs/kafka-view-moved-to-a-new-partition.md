# A view's results moved to another partition

**Found by.** A model, from reading 0.8.0.

**It showed.** Once the topic had more partitions, a restarted `watch --to` wrote a view to another one. A consumer could then get its results out of order.

**Cause.** The partition was the name's hash, modulo the count at the start.

**Fix.** The position keeps the count with which it first wrote that topic.

**Test.** `test_a_view_keeps_its_partition_when_the_topic_gets_more`.

**Cost.** Added partitions stay empty until the position is given up.
