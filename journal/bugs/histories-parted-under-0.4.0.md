# Histories that parted under 0.4.0 are joined (open)

**Found by** a model, by reading. The simulator shows it with folders that have such terms.

**How it showed.** One gateway started on the shorter, abandoned history. It kept its own entries, and took the rest from the leader.

**Cause.** Both histories have the same identity, era and terms, and nothing else is compared.

**Not fixed, and not attempted.** A gateway whose log ends in the first era could ask at the gate for a digest of its last entries. That needs a read before each answer, and tells nothing once the peers have thinned them.

**Test.** `PartedUnder040.TheShorterHistoryIsNotJoinedToTheLonger` is expected to fail.
