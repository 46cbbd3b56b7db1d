# An old revocation ended a later sign-in

**Found by** a model that tested real processes. A user signed in at a publisher that had no copy of the log.

**Cause.** The session was given revision 0 for want of a copy. A stale copy, or a publisher's slow clock, did the same.

**Fix.** A session begins only on a copy that was confirmed after the request came. It records that copy's revision, and the log's time of the newest ending in it, so the publisher's
clock plays no part. Expiry goes by the gateways' clocks.

**Test.** `Users.AnEndingEndsJustTheEarlierSessionsWhateverAPublishersClockSays`, and the test of bug 263.

**Cost.** Nobody signs in while the log has no quorum, which [users.md](../users.md) had set out to allow. Publishers and gateways of a secured cluster each keep one more link to every gateway.

**Wrong guess.** A ticket could name the endings that it began under, and any other would end it. But a publisher that lags has an older ending, and would sign the user out.
