# A thin or still stock was called unmatched

**Found by** a model that tested release 0.8.0.

**How it showed.** `books put` said that no instrument matched a stock that traded every 15 s, or one that was quoted at a fixed price.

**Cause.** A symbol matched only if it had a return within the reach. No step names an instrument whose price stands still.

**Fix.** Books, exposures, gains and rules also ask the log's table of symbols, from which `/v1/symbols` comes.

**Tests.** `test_a_thin_or_still_stock_is_matched` in `tests/e2e/test_thin_names.py`.

**Cost.** While such requests come, a publisher reads that table every 2 s. The first after a pause waits for it.
