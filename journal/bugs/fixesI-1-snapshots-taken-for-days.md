# At a step of a day, a snapshot was taken for a daily bar

**Found by** a model that tested fixes. The first fix for [one date's prices](fixesF-3-one-date-of-prices.md) caused it. It was never released.

**How it showed.** A snapshot of 10:00 in New York was stored five hours early, and again when its file grew. A folder of them was refused.

**Cause.** Any rows of one time were dated as daily bars.

**Fix.** That is undone. Where the date depends on it, the reader asks.

**Test.** `test_snapshots_within_a_day_keep_their_times`.
