# An interrupted `retire` held all results for 5 s

**Found by** a model tester.

**How it showed.** `retire` was killed after it had opened a dead line, and before it had ended it. Every screen was stale for about 5 s, also if the line was a site's.

**Cause.** The command opens its run as history, so that its client sends no heartbeat. The log took that for a backfill, and waited for its first quotes.

**Fix.** The leader expects nothing of a run that asks for an existing line, as `retire` does, until it sends something. It does not wait for lines that might start with it either.

**A first attempt** logged such a run as live. A site then still waited 1.5 s, and a producer that sets `existing` would have lost its `history`.

**Cost.** Such a producer is waited for as a backfill only from its first quote.

**Not enough.** Only the leader knew of it, so a change of leader before the next seal brought the wait back. The run's record now says so.

**Test.** `InterruptedRetire` in `tests/sim/sites`. A version took 5,003 ms, and now takes under a second.
