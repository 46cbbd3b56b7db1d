# Prices that come every ten seconds passed for a closed market

**Found by** a tester (a model), in the fix for [a dead line](dead-line-passed-for-a-close.md). 0.8.0 is silent too.

**How it showed.** In trading time with a step of a second, all prices came 7 s past each tenth second, as on the earlier days. The stocks' line died beside three live futures. No notice came, and `status` passed.

**Cause.** `TradingHours::at()` rounds the time to 30 s and read six steps of each earlier day. With such a feed they hold no move at any time of day, so the market was usually closed all day.

**Fix.** Six steps without any move say nothing. The day then counts as trading if it did so both in the 70 s after and in the 70 s before, which is as long as prices may stand still.

**Not chosen.** Reading only the 70 s after. That sees an opening 64 s sooner, which uses up the leeway, so `not opened` could be told before the usual opening.

**Cost.** Where nothing moved in the six steps, up to 134 more are read of each earlier day, every half minute of an outage.

**Test.** `test_a_dead_line_is_told_though_all_prices_come_together` in `tests/e2e/test_silent_rules.py`.
