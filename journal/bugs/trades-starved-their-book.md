# Trades starved other changes of their book, which then flooded the log

**Found by** a model that tested 0.8.0 from outside.

**How it showed.** While a colleague traded a book, its owner could not end that colleague's share: 503 after 15 s, each time. One starved `put` of 1.1 MB wrote 500 MB to each gateway.

**Cause.** Any trade voids a change of its book that is on its way, and nothing held trades back. The change was repeated at once, and the leader logged each void copy whole.

**Fix.** A change that trades have voided [holds the book](../late-trades.md#holds). A void change is logged without its writes, and each repeat waits longer. The same `put` now takes 0.1 s and writes 1 MB.

**Tests.** `test_trades_starve_no_other_change_of_their_book`, `Catalog.AVoidChangeCostsTheLogOnlyItsVerdict`, `Catalog.EachRepeatOfAChangeWaitsLonger` and `Jobs.AChangeThatKeepsMeetingConflicts...`.

**Cost.** Trades in the book pause while the change is made, or for 3 s if its caller goes away.
