# A restore called a gap of retention damage

**Found by** a tester (a model).

**How it showed.** After a restore onto one gateway, lookups over the gap got 503, and `replay` failed.

**Cause.** Gaps were not stored, but inferred at each start from a peer that begins after them.

**Fix.** The file `retained` lists them, and a gateway that declines a fetch says if the range is one. So those that copy the log learn it too.

**Cost.** A backup from 0.6.0 has no such record.

**Tests.** `OnlyCopy.AGapIsNoDamageAfterARestore` and `NorIsItForThoseThatCopyTheRestoredLog`.
