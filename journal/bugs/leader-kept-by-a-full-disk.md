# A full disk kept a leader in office that could commit nothing

**Found by.** The simulator's new check of progress, in 5 of its first 300 seeds. A model wrote it.

**It showed.** Two zones were cut apart. The leader still reached two followers, but one had a full disk. Three sound gateways that heard each other committed nothing.

**Cause.** A follower that cannot store still answers, which counts as a sign of life. The sound follower went on trusting the leader, so the other two could elect nobody.

**Fix.** Such a leader hands over to a follower that finds a majority sound. If there is none it stays, so that it can still tell producers why nothing is stored.

**Test.** `tests/sim/log/excuse_test.cpp`, `ALeaderWhoseMajorityHasAFullDiskHandsOverToOneThatHearsSoundOnes`.

**Cost.** None.

The other 4 seeds that failed had the leader begin to replace a running gateway just after two others had died, before it had missed them. That leaves four voters
with two down, a wait that the manual names. The test's operator now asks only after a second.
