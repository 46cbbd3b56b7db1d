# A leader with a slow disk stopped the log again and again

**Found by.** A model that tested the log.

**How it showed.** With a disk of 11 MB/s under 30 MB/s of quotes, nothing was acknowledged for 4 s in every
6.

**Cause.** Fitness went by the time of one write, which holds at most 8 MiB. The backlog grew unseen until
memory was full.

**Fix.** It goes by how long the oldest unstored entry has waited. At 1 s the leader hands over, and at 5 s
`status` says that the disk does not keep up.

**Test.** `WriteLag.*` in `tests/sim/log/readiness_test.cpp`. That a leader with such a lag hands over was
already tested.

**Cost.** None that was seen.
