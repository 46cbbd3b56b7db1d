# `replace` gave up the only copy of the history

**Found by.** A model that tested the operator's tools.

**How it showed.** Just after growing from one gateway to three, `gateways replace gateway-1` exited 0 while
the other two were still copying its history. The rest was then on no gateway.

**Cause.** The leader asked only whether the others could lead, which says nothing of what they hold.

**Fix.** Each answer to a poll tells the gateway's holdings. No voter is given up while one that stays is
copying history.

**Test.** `TheOnlyHolderOfTheHistoryStaysUntilTheOthersHaveIt` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** If the others wait for a gateway that is gone for good, replacing it takes `--gone`.
