# A change of leader still doubles the wait for a stalled line if the other timely line is quiet

**Found by** a model that tested the fix of [the doubled wait](ci-new-leader-doubles-a-wait.md).

**How it showed.** One line quoted every 5 s. The source of another stalled, and the leader was killed 1.3 s into the wait for it. That
result took 2.9 to 3.4 s, against 1.6 to 2.0 s beside a busy line. It was marked late, and named the line.

**Cause.** A new leader measures the outage from the last quote or heartbeat that was stored. `idle` is not stored, so a quiet spell counts as one.

**Fix.** An outage leaves quotes to send again. If every line tells the new leader that it is idle before any has moved, the outage counts from the election.

**Rejected.** The log knows when it last heard a leader, but one that is heard may have been unable to store. Storing `idle` would write to a quiet log for ever.
Giving no idle line the longer wait would cut short a source that paused with a real outage.

**Test.** `BriefElection.DoesNotDoubleItBesideAQuietLine` in `tests/unit/gateway/waits_test.cpp`.
