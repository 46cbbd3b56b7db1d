# Prices that come every ten seconds pass for a closed market

**Open.** A tester (a model) found it in the fix for [a dead line](dead-line-passed-for-a-close.md). 0.8.0 is silent too.

**What shows.** In trading time with a step of a second, all prices come 7 s past each tenth second, as on the earlier days. The stocks' line dies beside three live futures. No notice comes, and `status` passes.
With prices 1 s past, the notice comes.

**Cause.** `TradingHours::at()` rounds the time to 30 s and reads six steps of each earlier day. With such a feed they hold no move at any time of day, so the market is usually closed all day.

**Not tried.** Reading 70 s of each earlier day, as long as prices may stand still, would find the moves. It also looks further past an opening or a close, so the leeway must be tested again, and it reads ten times as many steps.
