# A site's producer that restarted during the main log's outage was left out

**Found by.** A model that tested sealing.

**How it showed.** Its quotes counted late, and the first results named nothing.

**Cause.** The part between the two runs ended `site.NAME`, and an ended line was not waited for, though
further parts were on their way.

**Fix.** A version needs the site's word from after its close, as in A06. Each part that comes in time renews
the wait for it.

**Test.** `AProducerThatRestartsWhileTheMainLogIsDownLosesNothing` in `tests/sim/sites/distance_test.cpp`.

**Cost.** As in A06.
