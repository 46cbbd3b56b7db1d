# A gateway that was copying history had kept results called deleted

**Found by** a tester (a model). Release 0.6.0 has it too.

**How it showed.** While the others read slowly, lookups said `deleted`, and `replay` printed 51 of 120 versions and exited with 0.

**Cause.** It took its history to be as long as that of any peer with the same limit. So it named no keeper, and readers did not wait for one.

**Fix.** While it copies, it names every peer that starts earlier, and every voter that it has not heard.

**Cost.** If only such a gateway answers, a lookup before its start waits or fails.

**Test.** `Replacing.AReplicaThatIsCopyingSendsReadersToPeersWithTheSameLimit`.

**The fix caused a bug,** which another tester found. With one of five gateways down and one copying, 11 of 30 replays and exports failed, though three ready ones had everything.
Of equal answers the reader kept the first, and waited for its keepers. It now keeps the one that names fewest: `Keepers.ButNotIfAnotherKnowsThatItHasNoMore`.
