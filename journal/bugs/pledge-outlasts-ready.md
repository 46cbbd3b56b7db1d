# A pledge outlasts `ready` (open)

**Found by** a tester (a model).

**It showed.** A zone returned, `status` showed all five gateways `ready`, and another zone was killed at once.
The three that were left showed `no quorum` until that zone was back. With a pause of 3 s between the zones, ten turns passed. Nothing was lost.

**Cause.** A gateway is free of its [pledge](../pledges.md) only once a partner has answered the poll that withdraws it.
It withdraws only after the zone has rejoined, and by then all are `ready`. If both partners die in between, it stays bound.
The wait is needed for safety. The bug is that `ready` hides it.

Seed 70794 of `scripts/simulate --zones` [ends in the same wait](rebooted-zone-waits.md), and still fails.
Its test goes by `Status::excused`, which leaves out a pledge that is withdrawn or not vouched for.

**No fix yet.** These were weighed by reading, and none was built:

| Option | Why not |
|---|---|
| A bound gateway is not ready | The last three would fail their readiness probes for as long as a zone is away. |
| It is not ready while it hears an outsider | The same, for as long as the zone copies the log. |
| It is not ready from its withdrawal to its release | The zone is ready before the bound gateway has heard so, which leaves a gap. |
| A gateway is not ready while a peer's answer is not `fit` | A slow disk at the peer says the same. |
| A gateway is not ready while a peer that it hears does not count it | The likely fix. It needs a new field in answers, and runs of the fault tests. |

**Test.** `TheyAreYetToStandInForTwoTheMomentThatTheyHaveRejoined` in `tests/sim/log/excuse_test.cpp` is expected to fail.
