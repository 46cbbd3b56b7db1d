# Histories that parted under 0.4.0 were joined (partly open)

**Found by** a model, by reading. The simulator shows it with folders that have such terms.

**How it showed.** One gateway started on the shorter, abandoned history. It kept its own entries, and took the rest from the leader.

**Cause.** Both histories have the same identity, era and terms, and nothing else was compared.

**Fix.** A gateway whose log ends in the first era fetches its last entry from each peer, once that is committed (`Crosscheck`). If most voters have another payload there,
it sets its files aside, as for any abandoned history. It needs no new message, so older peers answer too.

**A wrong test.** The first test failed for another reason: its folders had no `vote`, so no gateway ran. A control with the same history showed that.

**What is left.** The gateway runs, and answers, for about a second before it knows. It never knows if it restarts within that time, if its own history wins the election, or if the peers have dropped that entry.
In the last case nothing is left to compare, and its folder looks like a sound one after a long outage.

| Option | Against, by reading |
|---|---|
| Hold the gate until the peers agree | A sound folder would wait for good once they have dropped the entry. |
| Set aside every folder that ends in the first era | A log that was only ever upgraded in turn is still in that era, so each restart would cost a disk. |
| Believe the leader alone | An abandoned history that won the election would have the sound ones set aside. |

**Tests.** `PartedUnder040.*`, of which `NorIsTheShorterJoinedOnceThePeersHaveDroppedItsEntries` is expected to fail.
