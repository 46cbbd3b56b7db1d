# One user's dead destination silenced the others' alerts

**Found by** a model that tested release 0.8.0.

**How it showed.** 30,000 rules sent to a webhook that answered 500. The publishers grew by gigabytes, until another user waited over 45 s for an
alert.

**Cause.** A rule was held only once 64 of its own alerts waited. So 64 times the rules could wait, and each second's count went over all of them.

**Fix.** The limit is the owner's: beyond their share, all their rules to that destination are held. A destination that is only slow gets four times
the room, so that one crash stops nothing. In the same run 237,510 waited at the end, the publishers had 344 MB, and the other user did not wait.

**Tests.** `Alerts.OfManyRulesThatFloodADeadDestinationTogetherPauseToo` in `tests/sim/cluster/alerts_test.cpp`.

**Cost.** A quiet rule of that owner to the same destination is held too.
