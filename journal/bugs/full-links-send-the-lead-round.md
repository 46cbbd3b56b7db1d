# Full links sent the lead round

**Found by** a model that limited the gateways' links to 120 Mbit/s and fed them half as much again.

**It showed.** The lead moved five times in 45 s, each time with a second of no log. Any backfill or catch-up can fill a link.

**Cause.** The leader's polls wait behind its own entries. Beyond 0.4 s that counted as distance, so every follower looked better. The brake then waited only 1, 2, 4 and 8 s.

**Fix.** A round trip does not count while the log grows much faster than usual. If the links stay full, one hand-over is tried, in case the leader's own link is thin. Its slowness then bars the next for as long as the trouble lasts.
[Who leads](../who-leads.md) has the options and the wrong guesses.

**Tests.** `Overload.ALeaderThatFillsItsLinksInACatchUpStays` and `LinksThatAreFullForGoodCostOneHandOver`. Two more show that a thin or distant leader still goes. The tester's script now sees one move.

**Cost.** A leader that is distant during a catch-up keeps the lead until that ends, for 40 s at most.
