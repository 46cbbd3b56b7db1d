# `feed` took the results of a lone gateway with another log

**Found by** a model, by reading, and shown on real processes.

**It showed.** A single gateway with the cluster's id ran at the first gateway's address. `feed` stored its quotes in the right log, and ended at once with the other log's newest result.

**Cause.** `ResultWatch` did not look at a gateway's log, as producers and queries do.

**Fix.** It hangs up on one that is `alone`, if the cluster file lists several and it was not restored from the log that was followed.

**Left.** A whole second cluster with the same id, at some of the addresses, cannot be told from the first by a program that has just started.

**Test.** `test_nor_does_it_take_the_results_of_a_lone_gateway_at_that_address`.
