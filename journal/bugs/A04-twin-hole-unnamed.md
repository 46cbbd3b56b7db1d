# Results lacked a paused twin's quotes, and named no line

**Found by.** A model reviewer of release 0.4.0.

**It showed.** Twin A was paused for 7 s while B joined. 320 quotes were refused, and results differed from the file's in silence.

**Cause.** Skipped numbers were only refusals, which no step knew of.

**Fix.** A hole has times, and each step whose windows may reach it names the line. A site passes its holes up.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `WhatAPausedTwinKeptIsStoredLateAndNamedThroughout`; `tests/sim/sites/twins_test.cpp`.

**Cost.** A window may wait up to 290 ms for a twin that is close behind and could settle a gap.
