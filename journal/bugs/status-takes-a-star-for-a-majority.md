# `status` promised to survive a loss that left three gateways in a star

**Found by** a tester (a model) of the fix of bug 219.

**It showed.** With the link between gateways 4 and 5 down, `status` said that any zone could go. When that of 1 and 2 did, nobody was elected.

**Cause.** It was enough for `status` that one gateway heard a majority. But that one gets no vote from a gateway with a longer log.

**Fix.** It wants a majority that all hear each other, as the simulator's check of progress does.

**Test.** `Survival.AStarOfGatewaysIsNoMajority`.

**The stop stays,** and [the manual](../../docs/zones.md#while-a-zone-is-away) names it. The gateway with the longer log cannot give way, since it may have committed its last entries with the two that are lost.
The one in the middle would have to copy entries from a gateway that does not lead, or to relay between the other two. Either is a new protocol beside Raft.
