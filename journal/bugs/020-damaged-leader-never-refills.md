# A leader with lasting damage never refilled a wiped gateway

**Found by.** A model that tested the log.

**How it showed.** The leader had no limit, and one bad bit in a segment that the others had thinned. A wiped
gateway stayed `catching up` for good.

**Cause.** As in 019. A leader gave way only if it had limits of its own.

**Fix.** That of 019. Making every such gateway unfit was rejected, since an unfit gateway also holds up each
change of membership, and this damage never ends.

**Test.** `DamageThatNobodyCanRepairKeepsNoFollowerFromRejoining` in `tests/sim/log/readiness_test.cpp`.

**Cost.** None that was seen.
