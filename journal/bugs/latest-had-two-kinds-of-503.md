# /v1/latest had two kinds of 503

**Found by** the fault campaign `views`, now and then, when it asked for a removed view while the gateways restarted.

**Cause.** Three paths refused with an error, where a `stale` message is promised.

**Fix.** The one function that sends answers turns any such 503 into a `stale` message. A removed view keeps its last version.

**Cost.** None. **Test.** `BrowsingTest.EveryUnavailableLatestIsAStaleMessage`.
