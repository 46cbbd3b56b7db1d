# After `replace` in a lost zone, one restart stopped the log

**Found by.** A model tester of release 0.6.0.

**It showed.** With a zone excused, `replace` was given for one of its gateways before the new machine ran. A survivor that restarted then waited for that machine.

**Cause.** The excuse was a mark on the seat, and a new holder cleared it. Four voters excused nobody.

**Fix.** A [pledge](../pledges.md) names those who stay, and not those who are away, so no change to another seat touches it. Three of four voters pledge too.

**Test.** `tests/sim/log/excuse_test.cpp`: `ARestartIsStillSafeWhileOneOfThemIsReplaced` and `AZoneThatIsLostWhileANewcomerHasNoVoteIsExcused`.

**Cost.** None beyond that of bug 214.
