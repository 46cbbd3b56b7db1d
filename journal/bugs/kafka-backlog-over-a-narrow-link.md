# A Kafka backlog was never read over a narrow link

**Found by.** A model tester of the connectors, in 0.8.0.

**It showed.** 32 MB waited behind a link of 100 Mbit/s. `feed` stored nothing, and hung up once a second.

**Cause.** After 100 ms with no message it asked for the partition's end, with 500 ms of patience. The answer waited behind the fetch, and librdkafka drops a connection whose request is overdue.

**Fix.** `kafka::Consumer` has a second client for all questions. Two more faults lay behind that one. A fetch of 50 MB would not arrive within librdkafka's minute below 7 Mbit/s, so one is now 4 MB.
And a slow fetch counted as a pause, which threw the next away. It no longer does while the broker answers.

The hanging up had also been what moved the fetches off a leader that hangs. Now the fetching client is told to look again when the other sees new leaders.

**Test.** `test_a_backlog_is_read_though_a_fetch_takes_seconds`. Through a proxy, 31 MB took 3.5 s at 100 Mbit/s, 8 MB 6.9 s at 10, and 2 MB 7.6 s at 2. The link alone needs about 2.5, 6.1 and 7.7 s.

**Cost.** Twice the connections. If the fetching one alone dies in silence, its partitions are missing for a minute.

**Failed attempt.** The patience for that look doubled from the start's 10 s, and a new partition took 25 s to find. It now starts anew after each success.
