# One user's costly rules silenced the others'

**Found by** a model that tested release 0.8.0.

**How it showed.** Beside 12,000 rules on a book of 45,000 positions, 16 of another user's 24 rules raised nothing for a minute. `status` passed.

**Cause.** Checking stayed with a shard until it had caught up, and noticed no silence meanwhile. Beats went on, so nobody took over. Outcomes queued
without bound.

**Fix.** Shards, views and two lanes of owners take turns, and a shard whose lease lags is told as `behind`. Checking waits while 2 MiB of a shard's
outcomes do. Rules that name one book share the search for its groups. See [the verdicts](../every-version-has-a-verdict.md).

**Tests.** `ALag.*` and `ALagSabotage.*` in `tests/sim/cluster/outages_test.cpp`, and
`AnEvaluation.WaitsForItsOutcomesToBeRecordedAndNamesWhoHoldsTheOthersUp`.
