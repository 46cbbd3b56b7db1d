# A restarted publisher took a revoked session's ticket

**Found by** a model that tested real processes. It restarted a publisher while all gateways were down.

**Cause.** With no copy of the catalog, a ticket counted as valid.

**Fix.** Without a copy that most gateways have confirmed, and the cluster's time, no ticket or named token is decided: it gets 503. One gateway's copy is not enough,
since that may lag behind what the publisher knew before. A request waits up to 1.7 s for the confirmation, as does a token that the copy lacks, so a new token holds at once.

**Test.** `Users.ANodeThatRestartsWithoutTheLogTakesNoTicketAndBeginsNoSession`, and `Users.ATokenHoldsAtADistantNodeAsSoonAsItIsMade`.

**Cost.** A publisher that starts during an outage serves only the view token. It has no results then in any case. A wrong named token is refused one round trip later.
