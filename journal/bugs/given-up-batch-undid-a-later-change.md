# A batch that was given up undid a later trade or put

**Found by** a model that tested 0.8.0 from outside.

**How it showed.** `books follow` was restarted while its publisher was cut off. The new run set a position to 300, and when the cut healed the old batch set it back to 200.
A `put` was undone likewise, if any book had been changed in the last second.

**Cause.** A batch depended only on its own stream, and on a fence that puts wrote at most once a second. If it was voided and its connection was still open, the publisher made it anew.

**Fix.** The leader voids a batch if any of its positions has been set since its publisher looked. Batches honour `Seen-Revision`, which both clients now send.
A change that the log has kept waiting for a second is not made anew over a later one. [Late trades](../late-trades.md) has the options.
The same mistake was in puts: one with `Seen-Revision` yielded only to its own caller's later trades, and now yields to anybody's.

**Tests.** `tests/sim/gateway/late_trades_test.cpp`, with a sabotage test; `Jobs.AChangeThatTheLogKeptWaiting...`; `test_a_batch_undoes_nothing_after_its_seen_revision` in `tests/e2e/test_crowded_books.py`.

**Cost.** Senders at several publishers who all set one position get 57% of their former rate. Others saw no change.
