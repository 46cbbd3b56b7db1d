# A seal could be larger than a record

**Found by.** A model reviewer of release 0.4.0.

**It showed.** 98,000 long symbols lost their slots as others resumed. The seal had 20 MB, and the leader would have aborted.

**Cause.** Each part of a seal had a cap, and nobody had added them up.

**Fix.** `gateway/budget.hpp` adds up the worst case of every part of a seal, a batch and a result, and the build fails unless each fits. That sum is about 28 MB, so a record now holds 32 MiB.

**Test.** `tests/unit/gateway/budget_test.cpp`, `HoldsWhenAllLoseTheirSlotsAsOthersResume`. `TheLargestResultIsTakenAndOutlivesARestart` takes a record of 20 MiB through a log.

**Cost.** None in ordinary use.

The unreleased work kept 16 MiB, by a new encoding of trails and by releasing fewer symbols in a full seal. That changes what replicas compute. Nothing in the log depends on the 16 MiB, so the smaller change was taken.

Gaps beyond their 4 MiB are still left out of a step, which takes 59,000 symbols of 64 bytes that resume at once. The step now counts them, and results say that moves may be wrong.
