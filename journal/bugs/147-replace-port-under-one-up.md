# `replace --port` on one machine left the log down

**Found by** a model that tried the suspects.

**Cause.** The newcomer could start only by a restart of the `up` that ran all three, and the other two then waited for the old port.

**Fix.** If that `up` is running beside the cluster file, the seat passes first, as it does for a gateway that is down.

**Test.** `test_a_gateway_of_one_up_moves_to_another_port`.

**In a planned cluster** the command could not see that `up`, and the log stopped all the same. Each node's status now says
whether an `up` runs it, and the seat passes first if that host has most of the gateways. Doing so for any such host was
dropped: gateways that run as `comove node` may restart with either file while the command waits.
`test_a_gateway_of_one_planned_machine_moves_to_another_port` shows it.
