# An interrupted restore of nameless folders was refused when given again

**Found by** a tester (a model). It came with [the refusal of such a folder beside a named one](nameless-folder-overwrites-a-log.md).

**Cause.** The first folder had its new name, and the rest did not count as waiting for the same restore.

**Fix.** They do, if that restore has no parent.

**Test.** `LossyRestore.OneOfNamelessFoldersGoesOnAfterAnInterruption`.
