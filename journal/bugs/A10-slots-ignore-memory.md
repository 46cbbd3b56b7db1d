# The limit on slots ignored memory

**Found by.** A model reviewer of release 0.4.0.

**It showed.** A cluster planned for 4,000 instruments on a declared 3 GB took 40,000, in over 4 GB.

**Cause.** `plan` checked the memory and then forgot it. The running limit came from `stripes` alone.

**Fix.** `plan` writes each declared memory into the cluster file, and the leader searches `plan`'s own model for the most slots that fit. A memory that `plan` only assumes from the cores is not written, since it would take edges from users whose machines are larger.

**Test.** `tests/unit/cluster/layout_test.cpp`, `GivesAsManySlotsAsTheSmallestMachineHoldsThroughACrash`.

**Cost.** New optional keys, which 0.4.0's programs refuse. Files of earlier releases keep the limit of their stripes until the keys are added.

Taking `--instruments` as the limit would leave the 4,001st without edges on an empty machine. A limit from the nodes' free memory would make digests depend on who leads. Instruments without a slot are still not counted.

`sites add` and `gateways add` put further gateways on a host without looking at its declared memory. They now refuse if the newest
step's slots would no longer fit (`tests/operations/test_added_gateways.py`). `gateways replace` does not, since the log may depend on it.
