# A thin file's feed gave up in a healthy backfill

**Found by.** A model that tested the core.

**How it showed.** Beside a market that advanced 30 versions a second, `feed` of an index got no receipt for 120 s and exited 1.

**Cause.** One batch overshoots the bound on open windows by thousands, and the line is not read until that many are sealed.

**Fix.** While versions are being sealed, a line that is held back gets its last receipt again each second, marked `held_back`, and
clients count that as progress. Storing a part of a batch would split it from its cursor.

**Test.** `ALineThatIsHeldBackIsToldSoWhileVersionsAreSealed` in `tests/sim/gateway/thin_history_test.cpp`.

**Cost.** A C++ client of 0.4.0 ignores the mark, and still gives up.
