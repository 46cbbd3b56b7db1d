# A thin or still stock was called unmatched

**Found by** a model that tested release 0.8.0.

**How it showed.** `books put` said that no instrument matched a stock that traded every 15 s, or one that was quoted at a fixed price.

**Cause.** A symbol matched only if it had a return within the reach. No step names an instrument whose price stands still.

**Fix.** Books, exposures, gains and rules also ask the log's table of symbols, from which `/v1/symbols` comes.

**Tests.** `test_a_thin_or_still_stock_is_matched` in `tests/e2e/test_thin_names.py`.

**Cost.** While such requests come, a publisher reads that table every 2 s. The first after a pause waits for it.

**Still open** for a stock that is silent for longer than the reach, as a model that tested the fix found. The table has then forgotten it, and only the gateways' prices for gaps know it. Asking for those needs a new field. A publisher's own memory of past moves was rejected: it is lost at a restart, and would hide a renamed symbol. `test_a_stock_that_is_silent_for_longer_than_the_reach_is_matched` is expected to fail.
