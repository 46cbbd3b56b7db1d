# A stream stayed stale under a name that was live

**Found by** a tester (a model), on real processes.

**How it showed.** A list view was dropped, and a view of the whole market took its name. The open stream said `view not in force` for good.

**Cause.** A stream is seated as one of a list or one of the market when it opens.

**Fix.** Once it has covered the list's versions, it is closed, and its client connects again.

**Cost.** One reconnection.

**Test.** `test_a_stream_is_closed_when_the_market_takes_its_views_name`.

**Passed over.** Moving the open stream. Its seat and its check of rights are both made as it opens.
