# While `add` waited for its new gateways, publishers could not survive the loss of one

**Found by.** A model tester of release 0.6.0, from reading. Two others then showed it on real processes.

**It showed.** `gateways add` had listed five gateways in the file, and the two new ones had yet to start. One of the three died. Publishers that started then said `no quorum`,
though the log went on.

**Cause.** The cluster's clock wanted answers from a majority of the gateways in the file.

**Fix.** A gateway's answer to a clock probe says how many seats its log has, and the majority is of those.

**Test.** `tests/sim/gateway/unheard_test.cpp`, `TakesNoMajorityOfGatewaysThatHaveYetToBeAdded`.

**Cost.** A new field in the answer, which older programs ignore.
