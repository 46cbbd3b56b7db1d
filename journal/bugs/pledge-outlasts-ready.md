# A pledge outlasted `ready`

**Found by** a model tester.

**It showed.** A zone returned, `status` showed all five gateways `ready`, and another zone was killed at once.
The three that were left showed `no quorum` until that zone was back. With a pause of 3 s between the zones, ten turns passed. Nothing was lost.

**Cause.** A gateway is free of its [pledge](../pledges.md) only once a partner has answered the poll that withdraws it.
It withdraws only after the zone has rejoined, and by then all were `ready`. If both partners die in between, it stays bound.
The wait is needed for safety. The bug was that `ready` hid it.

**Fix.** No rule of the log changed. `Excuser::awaits_release` keeps a gateway at `catching up` through each stage:

| Stage | Who is not ready |
|---|---|
| The zone hears the leader, which has yet to answer a new poll | The zone |
| The pledge stands | The zone. The maker says so in its answers, and so do the holders, since the maker's link may be the last to mend. |
| It is withdrawn, and not released | The maker. If that leads, still the zone: `status` takes a leader that is not ready for a stopped log. |
| It has just been made, and an outsider answers | The maker, unless it leads |

**What failed.** The first three stages did not mend seed 70794 of `scripts/simulate --zones`. There a gateway pledged on answers of 30 ms before, just as the two rejoined. That added the last.
These were weighed by reading:

| Option | Why not |
|---|---|
| A bound gateway is not ready | The last three would fail their readiness probes for as long as a zone is away. |
| It is not ready while it hears an outsider | The same, for as long as the zone copies the log. |
| Only from its withdrawal to its release | The zone is ready before the bound gateway has heard so. |
| The zone is not ready until the release | One gateway that is cut off from its partners would keep two sound ones from being ready. |

**What `ready` cannot say.** It describes a moment. A zone that returns after just about 2 s can be ready before a pledge is made on older answers. By reading, that pledge lasts about two polls, or 0.2 s.

**Cost.** A field in answers. A zone that returns is ready a few polls of 90 ms later. With zones, a follower whose polls the leader has not answered for 1.9 s is not ready.

**Tests.** `Excused.TheyStandInForTwoTheMomentThatAllAreReady` and the four `Excused.AlsoIf*` each fail in 8 seeds of 8 without the fix. Seed 70794 passes, with [a changed wait](../changed-tests-0.7.0.md).
Five real gateways lost one zone as soon as all were `ready` after the other. The log stopped in 6 turns of 8 before the fix, and in none after it.
