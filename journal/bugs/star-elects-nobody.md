# Three gateways in a star may elect nobody

**Found by** a tester (a model).

**It showed.** Gateways 4 and 5 did not reach each other, and 1 and 2 were lost. Gateway 3 heard both of the others, and yet nothing was acknowledged.

**Cause,** from reading. Only the hub can win, and a leaf with a longer log denies it its vote.

**No fix.** The leaf cannot give way, since it may have committed its last entries with the two that are lost.
The hub would have to copy entries from a gateway that does not lead, or to relay between the leaves. Either is a new protocol beside Raft.
[The manual](../../docs/zones.md#while-a-zone-is-away) names the wait, and `status` counts only a majority that all hear each other.
