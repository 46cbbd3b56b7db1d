# Every judge crashes when the slots shrink

**Found by** a model tester that checked a record of clients' requests.

**How it showed.** SIGSEGV in all judges at once, when `trading_time` was switched on while graphs were a step late.

**Cause.** Leads were bare slot numbers of the last graph searched, and indexed the statistics of a later, smaller window.

**Fix.** `Leads` hold their window, and `follow_slots` takes them to another by their symbols. The last groups are looked up again whenever any slot has changed hands, and not only when there are fewer.

**Test.** `Renumbering.LeadsOfALateGraphFollowTheirInstruments`.

Dropping the numbers that are out of range would have ended the crash, but left leads that name other instruments.
