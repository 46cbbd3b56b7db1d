# A replacement stopped the log for good, though one gateway had what the others needed

**Found by** the simulator, in 1 of 11,390 new seeds: 906471 of `RandomZones.LoseNothingAndHeal`. It has three gateways, and zones play no part. A model diagnosed it.

**It showed.** A `replace` was half made. The leader had lost its checkpoint, the gateway that stayed was behind the leader's oldest entry, and the leaver had restarted. All three ran, and nothing was ever committed.

**Cause.** The one that stayed needed a checkpoint before it could help to commit the change, and only the leaver had one.
A gateway takes no part in repairs until a leader's message has shown that its folder is not of an abandoned history. But a leader sends nothing to a gateway that is losing its vote.

**Fix.** Such a gateway gives its checkpoint and its committed entries to a peer that is past the gate, and whose own log has the same era at the last of them. Two histories with the same era at an index are the same up to it, so nothing can be mixed.
It still takes nothing. Entries are included because a damaged segment of the leader's would have led to the same wait, by reading.

**Not chosen.** Heartbeats for the leaver, which would also change when it stands. Calling it vetted on a peer's word, which would let it take repairs and apply entries too.

**Tests.** `ChangingWithShortLogs.ALeaverThatHasRestartedGivesTheOnlyCheckpoint` failed every seed without the fix. `FixedZones.HealIfOnlyALeaverHasACheckpoint` keeps the seed.

**Cost.** None known.
