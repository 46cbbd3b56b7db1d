# A result of over 8 MiB was never taken

**Found by.** A model tester of release 0.4.0 (suspects).

**It showed.** Results stopped, and no node said why.

**Cause.** Lapsed groups had no bound in bytes, and a gateway closed a link that brought over 8 MiB.

**Fix.** A lapsed group is remembered only while all members take under 7 MiB. A gateway takes results of 20 MiB, and the largest market's groups have under 14.

**Test.** `tests/unit/groups/naming_test.cpp`, and `TheLargestResultIsTakenAndOutlivesARestart` in `tests/sim/gateway/groups_first_test.cpp`.

**Cost.** A lapsed group that does not fit comes back under a new id.
