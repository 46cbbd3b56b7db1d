# A clock that an abandoned folder had misled never found the gateways again

**Found by** a model, in the simulator, when it tried a suspect that [an earlier fix](operator3-5-abandoned-roster-misleads-callers.md) had left.

**It showed.** A gateway ran on a folder from before a restore, by which all gateways had moved. It and a caller were cut off from the others for 8 s. The caller had no cluster time 10 s after the cut had healed.

**Cause.** The caller's clock links followed that roster to dead addresses. Its scout then asked at the cluster file's addresses, and stayed with the first that answered, which was the same gateway.

**Fix.** A scout that has been told a roster, and still reaches nobody at its next review, goes on to the next address. It does not leave before it is told, since a gateway without a seat tells a clock only after 3 s.

**Test.** `AbandonedRoster.AClockThatItHasMisledFindsTheGatewaysAgain`, which fails without the fix. It was not run on real processes.

**Cost.** A caller that reaches no gateway calls again up to twice a second.

**Left.** If all disks were put back with no restore, the living gateways tell a clock no roster, and it stays misled. The README warns against that start.
