# Twins that came back kept the `history` and `every_version` of their first start

**Found by.** A model that read the fixes for twins, and another that tested them.

**How it showed.** A plain twin that followed one with `every_version` had its versions paced for good, so the log stopped sealing when the judges were down.
The other way round, a twin that asked for every version did not get them.

**Cause.** Twins keep their run, and those flags were recorded only with the run.

**Fix.** The first new quotes of a twin that finds no other running carry the flags of the twins that are connected. Versions that were asked for before stay so.

**Test.** `tests/sim/gateway/twin_history_test.cpp`.

**Cost.** Two fields in such a record.

## Found in that fix, by reading

A new leader knows of no twin until it connects. A plain twin that started then ended `every_version` for one that was still on its way, which then lacked results.
In a leader's first 5 s, a twin no longer ends that for a line which has not ended. If the other does not come, its next new quote does.
The test is `DoNotEndWhatOneAskedForThatHasYetToFindANewLeader`. The cost is that what it sends in those seconds is paced.
