# A publisher that was cut off went on sending

**Found by** a model that tested release 0.8.0.

**How it showed.** It paged an alert again that its successor had resolved, and posted to a destination's former address.

**Cause.** It sent for as long as its own frozen copy of the catalog named it as the holder.

**Fix.** It sends only for three beats' time after it sent the last beat that the log took, and the others wait for four. That time stretches with the
lesser of the last two round trips, since a slow log holds the others up too.

**Tests.** `RulesToAlertmanager.HearNothingFromASenderThatIsCutOff` in `tests/sim/cluster/rules_test.cpp`.

**Cost.** While the log takes no changes, recorded alerts wait too. A post that is already under way is not recalled.
