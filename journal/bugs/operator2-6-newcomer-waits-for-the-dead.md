# With two of five gone, a newcomer copied history for ever

**Found by** a model that tested the operator's commands.

**How it showed.** Under `retention_bytes`, `gateways replace` never ended. 0.4.0 did not have this.

**Cause.** The newcomer needed every voter to deny having what the limit had deleted, the other dead one too.

**Fix.** A gateway whose limit has deleted the range answers for the rest, if by their last word none keeps more.

**Test.** `ANewcomerWaitsForWhatTheLimitHasDeletedOnlyIfAnAbsentVoterKeepsMore` in `tests/sim/log/upkeep_test.cpp`.

**Cost.** One field in a refusal.
