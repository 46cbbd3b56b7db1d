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

## What that exit caused

**A producer ended well with gaps** (a fixer's reading, then shown). A site goes on acknowledging, so its producer may still be sending when the
main log gives up, and the clients looked only at the newest result. So did a second `feed` of the file. `feed` and both clients now read
the results of their history, and fail with the versions that were jumped over, whatever the cause. That costs one reading of those results at
the end, and a file with such versions fails each time that it is fed. The tests are `tests/e2e/test_lacking_results.py` and
`python/tests/test_awaited_results.py`.

**A connected producer lost its results** (core2-3, a model tester). Once it had gone live it counted as a line that was held up. It now
keeps its results until the book is full, when its own quotes would be at stake: `NoResultIsGivenUpWhileItsProducerGoesOnLive`.

**A view that was added after a file's versions was waited for**, for 30 s and in vain. A `Head` now lists such views.

Two leads were read and left. A live line waits behind the stored part of a backfill that was interrupted, because those versions were
asked for and results come in order. And a line that has gone live stays in turn while a whole result takes over a step. Both only delay
results, which are marked late.
