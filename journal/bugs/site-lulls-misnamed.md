# A site's line was silent too early, or was not named in a stall

**Found by.** Models. One saw a line called silent a version early in a fault campaign on an overloaded machine. Another found results that lacked a stalled line and
named nothing: for good after a restart beside a delayed feed (core4-4), and for single versions under load (core4-5).

**Cause.** `silent` and `overdue` travelled only in a site's parts, but the two logs do not seal the same empty versions. A part's marks were put on all the versions that
the site had passed over, and a version that the main log sealed on a pulse got none.

**Fix.** In a lull, pulses and parts say when the line last quoted and when its next quote was due. The main log names it by those times. A part's marks hold for its own version.

**Test.** `ALineIsNotSilentEarlyInTheEmptyVersionsThatItsSiteHasPassedOver` and `OneThatRestartsInAStallIsNamedThoughItsSiteSealsNothing` in `tests/sim/sites/lulls_and_moves_test.cpp`.
The race of core4-5 has no test of its own: the simulator did not bring it on, and the second test seals on pulses alone too.

**Cost.** One field in format 4. The main log stores a small record when a site's line becomes overdue, silent or quotes again.
