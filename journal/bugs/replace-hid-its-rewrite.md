# `gateways replace` gave up without saying that it had rewritten the cluster file

**Found by** a tester (a model), as a lead.

**Cause.** For a gateway that is down, it says so only once the seat is reserved, since that line tells the operator to start the new one.

**Fix.** The error says that the file already lists the new gateway.

**Rejected.** Reserving first would take the seat away even if the file then cannot be written. Putting the file back is wrong if the leader still commits the change.

**Test.** `test_a_replace_that_gives_up_says_that_it_has_rewritten_the_file`.
