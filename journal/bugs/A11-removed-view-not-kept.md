# A removed view's versions with no graph are called `not kept`

**Found by** a model that audited release 0.4.0.

**How it showed.** With the correlator dead and a view removed, a stream said `not kept` where history said `no graph`.

**Cause.** The stream let go of the view's channel, which knew the runs with no graph, as soon as it was not current.

**Fix.** It first skips the rest of the channel, each run for its own reason.

**Test.** `GroupsFirstTest.ARemovedViewsVersionsThatLackedTheirGraphsAreSkippedForThatReason`.

A model tester of the fix found the same for a view that is removed while the feed is quiet. `AViewThatIsRemovedInASilenceSkipsThatForItsReason` has that.
