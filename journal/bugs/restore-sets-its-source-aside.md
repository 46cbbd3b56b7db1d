# A change of leader during a restore with lost entries stopped the log for good

**Found by** a model, in a test that failed on a busy machine.

**How it showed.** `found` waited in vain for a leader. The gateway that had the backup had set its files aside as an abandoned history.

**Cause.** It was elected, sent the first barrier that stands for a lost entry, and lost the lead. Its successor had no checkpoint, so it began its reign inside the gap,
and could apply nothing. The source saw entries of a new era where its checkpoint had an old one, and gave up the only checkpoint.

**Fix.** Each such barrier names the end of the gap, and any leader fills the log that far. A replica that has such barriers does not compare eras among the entries that they stand for.

**The first rule** spared all entries that a restore had recorded as damaged. A tester (a model) then restored from a damaged folder beside an older, sound one. The older won the election,
and the source stayed with its own checkpoint, so the replicas differed. That was never released.

**A first test** cut the source off after one message, and passed without the fix. The followers must take that barrier, and get no checkpoint.

**Cost.** A successor lacks the sound entries that lay beyond the damage, and writes barriers for those too.

**Test.** `OnlyCopy.ARestoreOutlastsTheLossOfTheLeaderThatFillsItsGap`.

**Not enough.** A source that died after sending its first barrier, and before storing it, was set aside as before. A tester saw that in 1 of 28 kills or pauses, and the loss under Cost in 13.
[Another rule](lossy-restore-lost-its-leader.md) has replaced this fix.
