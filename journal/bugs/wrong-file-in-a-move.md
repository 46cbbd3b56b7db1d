# One wrong cluster file in a move stopped the log until a restore

**Found by** a model tester, on real processes. No release has it.

**How it showed.** Three gateways moved to new hosts, and one's file had a peer's host wrong. Once that was put right, they still showed `other log` and `no seat`.

**Cause.** [An earlier fix](seeded-newcomers-elect-a-second-leader.md) let any roster of the same log disprove a move. But a peer also tells of the move that it has only inferred, so two guesses disproved each other, and each gateway stored the other's.

**Fix.** Only a roster that was changed disproves a move. An inferred one never is.

**Test.** `MovedLog.OneWrongFileDoesNotMakeTheOthersStoreItsRoster`.
