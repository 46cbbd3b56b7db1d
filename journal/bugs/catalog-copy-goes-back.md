# A copy of the catalog went back, or skipped a change, after all gateways restarted

**Found by** a model, in a simulation of shelved work, and then by another on real processes: a publisher lost a confirmed change for good. That could be a revocation.

**Cause.** There were two. A restarted gateway called itself current too soon: a new leader knows how far the log is committed only once an entry of its own term is.
And the client took the first whole copy of a new era and then any later update, so one lagging follower set it back, and another gateway's next change jumped the gap.

**Fix.** A replica that is catching up stays so until it has applied an entry of the present term. A change must have the next revision, or the client asks again.
A copy goes back only if most gateways are heard and none has more, and a gateway's answer confirms nothing while the copy is behind it.

**Test.** `Blackouts`, `Catalog.ANodeThatStartsAfterABlackoutIsGivenNoOldCopy` and `Catalog.ACopyGoesBackWithTheDisksOfAllGateways`.

**Cost.** One more commit before a cluster that has started serves its readers.

**Tried,** as measured in the shelved work. Of seeds 0 to 7, a copy went back in 6 with neither fix, 4 with the client's alone, 2 with the log's alone and none with both.
At first a majority with less was enough to go back. That failed 7 of 150 seeds, since followers apply a change after their leader.
