# The wait for declared lines did not reach other logs or twins

**Found by.** A model that tested the core.

**How it showed.** Two declared lines restarted 3 s apart after an outage, and the second's backlog was all late if it was in another log or had
twins. And a site's line that never connected held the first results for 6.5 s (core2-10).

**Cause.** A backlog was noted only at a run's first batch. Sites and twins keep their runs, and no site was told. A site's first part, late
by the site's own wait, was taken for a backlog.

**Fix.** Sites and the main log tell each other when a backlog began, and a lone twin that starts counts as a new run does. That alone
left the last 3 s of its backlog late, so a run that began with history is backfilling again too. A first part
is a backlog only if it is older than that wait explains.

**Test.** `tests/sim/sites/backlogs_test.cpp`, and `TwinBacklogs` in `tests/sim/gateway/twin_restarts_test.cpp`.

**Cost.** Those old windows wait 5 s, as they do in one log.
