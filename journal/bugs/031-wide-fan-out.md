# A wide fan-out gave relays more children than they took

**Found by** a model that stressed the cluster.

**Cause.** `fan_out` may be 1,024, and a relay took 256 callers.

**Fix.** One constant sets both, and a relay takes twice the widest fan-out. Lowering the bound would have refused existing files.

**Test.** `Tree.GivesNoRelayMoreChildrenThanItTakes`.
