# `status` counted a gateway that nobody heard

**Found by.** A model tester of release 0.6.0.

**It showed.** A firewall dropped the links that one of three gateways dialled. It was `ready`, and `status` promised to survive the loss of any machine. The next loss stopped the log.

**Cause.** A gateway was ready if it heard a leader. Nobody asked whether it was heard.

**Fix.** Polls say whom their sender has not heard for about 2 s, and a gateway that its leader does not hear shows `no quorum`. The same mistake was in two more places.
`status` took any two ready gateways to hear each other, and counted listed gateways that had no seat. It now goes by each gateway's report of who votes and whom it hears, also for its warning against a restart.

**Test.** `tests/sim/gateway/unheard_test.cpp`, and four tests of `Status` and `StatusOfFive` in `tests/unit/monitoring/monitoring_test.cpp`.

**Cost.** None.

Going by the leader's answers to the gateway's own polls was dropped on paper. They queue behind entries, so a busy follower would flicker.
