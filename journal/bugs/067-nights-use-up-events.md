# In trading time, nights use up the events' memory

**Found by** a model tester of replay.

**How it showed.** Hourly bars raised 1 event of 20.

**Cause.** Events looked back 120 steps of the calendar, and so did the ages of watched groups.

**Fix.** A result says whether it is in trading time. Then its events look back 120 results, and those of a closed market neither end the memory nor count in a spell. History reads back as far as that takes. Stored results lack the mark, and keep their events.

**Test.** `test_in_trading_time_nights_do_not_use_up_the_memory_of_events`, on a replay and on a restarted cluster's history.

The first fix passed over only results with no quotes. A model tester of the fix then showed that 15 copies of a closing bar made a spell, which raised events at night, some of them false. `test_a_closed_market_completes_no_spell` has that.

**Second fix.** A producer that stays connected makes a result of every closed version, and those still counted among the 120. Leaving them out seemed to need a read through 60,000 results for one night. Now a result names the one before the night (`before_night`), so history reads back a day at a time. A publisher keeps the last 121 open results apart from its hour of outlines, and one that starts at night fetches them. Watched groups do not age at night.

**Test.** `tests/e2e/test_event_memory.py`, the first two.

**Cost.** For the first 120 results of a day, a request for events reads up to 120 more from the log.
