# Results that were owed and could not come stopped the log

**Found by.** A model that tested the fixes of 032 to 037. They had caused both cases.

**How it showed.** Retention deleted the window of an owed result, and nothing was ever sealed again. And with the
judges down, one small fed file held all later versions, until a live line was no longer acknowledged (fixesC-3).

**Cause.** Retention kept only the newest step's window. Nothing but a result ended a debt.

**Fix.** Retention keeps the windows of the steps that are in turn. If no owed result has come for 35 s since the
asking producer stopped sending, and another line is held up, the stored versions are sealed out of turn. That
producer has failed after 30 s, and has named them.

**Test.** `ALiveLineGoesOnWithoutResultsThatDoNotCome` and `NoResultIsGivenUpWhileItsProducerIsSending` in
`tests/unit/gateway/every_version_test.cpp`. What retention keeps was checked with the finder's script only.

**Cost.** Those versions are `never computed`. A live line can wait 35 s, and before that for as long as a producer
that is pushed back goes on trying.

**Also.** The same tester read that a site which had restarted behind a cut would stop acknowledging at 32,768 open
windows, since it sealed only for a full book. It now seals at that bound too:
`ASiteThatRestartsBehindACutTakesAnyNumberOfVersions` in `tests/sim/sites/distance_test.cpp`.
