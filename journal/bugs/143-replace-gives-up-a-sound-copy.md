# `replace` gave up a sound copy unchecked

**Found by.** A model that tried the suspects in the journal.

**How it showed.** With one unnoticed bad bit on one gateway and a disk lost during the replacement of
another, quotes were gone.

**Cause.** The old holder lost its seat before anybody knew that the remaining copies were sound.

**Fix.** While the old holder runs, those who stay first read all their files at full speed, and repair them
with its help.

**Test.** `AReplicaStaysUntilTheOthersHaveCheckedAndRepairedTheirFiles` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** A replacement begins only after one read of the whole log.

**Also.** Filling the newcomer first would need two holders of one seat, which the roster cannot say. So the
log still has one copy fewer while the newcomer copies.
