# A restore onto one gateway calls a gap of retention damage (open)

**Found by** a tester (a model).

**It showed.** Lookups over the gap got 503, and `replay` failed.

**Cause.** Gaps are not stored, and are inferred from a peer that starts after them.

No fix has been tried. `OnlyCopy.AGapIsNoDamageAfterARestore` is expected to fail.
