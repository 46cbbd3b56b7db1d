# The longest log was on a disk that could not write

**Found by** a model, and left open in [an earlier fix](lone-boot-beside-a-full-disk.md).

**It showed.** Of five gateways the leader was dead, one had restarted, and one could not store a vote and had the longest log. Three sound gateways acknowledged nothing.

**Cause.** The restarted one votes only for a log as long as the longest, since those entries may have been committed with its lost acknowledgement. Only a leader sent entries, and the one that had them could not stand.

**Fix.** Once a gate has asked for a fence and nobody leads, a voter copies the log of a peer that is further and cannot store (`TailCopier`). It can then be elected, and refills the restarted one as usual.
The copy is acknowledged to nobody. It replaces entries only if it comes from a log that ends in a later term, and never committed ones, so it does only what a late message from that term's leader would have done.

| Also weighed | Why not |
|---|---|
| The restarted one copies | Its disk may be empty, so that would need checkpoints and all else that a leader does. |
| Only add to the end of a log | This was built first. It leaves the wait if both sound voters have entries of a deposed leader. |
| The failing one leads on three stored votes | Every full disk would then stand for election. |

**Tests.** `Stranded.*`, in place of the test that was expected to fail. Without the rule, all 24 of those that must open the gate fail. A patched build copied from any follower whenever it missed the leader: 2,801 copies in 300 random runs lost nothing.
`gate.pml` loses nothing with `COPYING`, and loses an entry with `ANY_LOG_IS_COPIED`. Replacing entries takes an election and an append together, which is too large for the tests. One run of that was stopped unfinished after 40 minutes and 36 million states, with no loss.

**Cost.** Two messages, which 0.8.0 ignores. So the wait remains while the failing gateway, or both sound ones, run that release.

**What still waits,** for room or for the fifth gateway:

- The one that cannot write has not rejoined since its own start. Then two may have lost an entry that only the dead one has, and no rule could be safe (`GateOfFive.WaitsForTheDeadOneIfAFullDiskHasNotRejoined`).
- A change of membership is half made.
- Both sound voters lack more than a gateway keeps in memory, or entries that the failing one no longer has.
