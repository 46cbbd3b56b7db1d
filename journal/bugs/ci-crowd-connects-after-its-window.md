# A test's crowd connected after the one window that it measured

**Found by** CI, where `StreamTest.ACrowdReceivesEveryWindow` failed on a busy machine.

**Cause.** The test was wrong. It published by the wall clock, and a screen starts at the newest result. A screen that took over a second to connect was not owed the measured version.
A stall of the test's own loop also left versions out.

**Fix.** The test publishes every version in order, once all screens have connected. Its screens, times and assertions are the same.

| Made to happen by | Before | After |
|---|---|---|
| A pause of 3.2 s while the screens connect | 12 of 12 fail | None fails |
| Six copies with TLS on one core | All fail | None fails |
| Fourteen copies on one core | All fail | All still fail: no result has come when the tool gives up |
