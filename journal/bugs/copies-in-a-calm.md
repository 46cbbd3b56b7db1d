# A producer sends 30% of its quotes twice, in a calm

**Found by.** A model that ran the broker's load on 15 machines.

**Cause.** The hedge took 20 ms without a receipt for a stalled connection. At 3 million quotes a second the leader's commits pause for that long several times a second,
and each pause cost all that was waiting and the next 50 ms. [Two earlier rounds](../one-log-rate.md) had raised its thresholds, but no length of silence tells a busy leader from a stalled way.

**Fix.** The producer asks. When a receipt is late, a `ClockCheck` goes by both ways, which every leader answers at once. Copies go only if the spare way alone answers twice in a row, and
stop when the direct way answers. That replaced six constants with two, and a long stall no longer costs the patience again every 100 ms. The Python producer does the same.

| The leader at 3 million quotes a second | Copies a second |
|---|--:|
| On 15 machines, before | 900,000 |
| After, in a calm minute | 2,400, all in one second |

**What went wrong.** While a leader caught up on those machines, 4.7 million quotes were still copied in one second: the question waited behind megabytes on the direct way.
A full buffer that drains now counts as that way's answer.

**Cost.** A failover takes two more round trips by the spare way. Against that, the first question goes at 1.5 times the usual wait, not at twice, and a busy line no longer waits 20 ms.
In the unit test's model the longest wait in a stall is within 25 ms, where 35 were allowed. Quotes that a new leader already has are still sent to it again.

**Tests.** `BusyLeader.IsSentNoCopiesForItsPausesOrItsSlowCommits` in the simulator, `hedge_test.cpp` and `test_hedge.py`.
