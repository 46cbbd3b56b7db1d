# Rules' states aborted the gateways, and rules on every book had no bound

**Found by** a model that reviewed the design, and one that tested the limits.

**How it showed.** 77,000 rules fired on 100 groups each. The checkpoint passed its bound, and the gateway aborted, also at each start. 160 rules on
10,000 books took over a gigabyte of each publisher.

**Cause.** A state kept 32 names for each group in breach, and nothing bounded the groups, or the product of rules and books.

**Fix.** States share a budget equally. One that passes its part keeps 8 names, and then only the worst breaches, and is interrupted with `too many
breaches`. The same run now leaves a checkpoint of 68 MiB. Rules on every book may cover 500,000 books together: a further rule is refused, and
further books interrupt it with `too many books`. A full catalog no longer makes the alerter start again for ever: it goes on without outcomes, so the
lag is told.

**What the fix first broke.** A log that 0.8.0 had burst was over its budget, and took no change that added to it. So its rules stayed stopped. A
holder now cuts such a state as it reads it.

**Tests.** `Causes.KeepFewerNamesToFitAndThenLeaveTheLeastImportantForLater`, `AnEvaluation.InterruptsARuleWhoseBreachesDoNotFitItsState` and
`RulesOnEachBook.BeyondTheRoomOfAShardAreInterruptedUntilThereIsSome`.

**Cost.** With 100,000 rules each remembers about twelve groups.
