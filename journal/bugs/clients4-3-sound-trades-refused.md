# More sound files of trades were refused

**Found by** a model that tested the clients. The reader's new checks caused it. It was never released.

**How it showed.** Trades that bounce between bid and ask were called several series if some sides were `unknown`, or beside `is_buy` or `BidVolume,AskVolume`. One symbol's folder was refused for its sale conditions.

**Cause and fix.** The lists in `headings.hpp` lacked these words, and now have them. A column of conditions is still judged by its prices.

**Test.** `test_trades_that_bounce_are_one_series`.

**Left.** A digit under a heading such as `type` needs `--ignore-column`, since it may [tell two contracts apart](fixesF-2-digits-taken-for-a-bounce.md).
