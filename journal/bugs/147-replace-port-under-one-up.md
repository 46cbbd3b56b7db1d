# `replace --port` on one machine left the log down

**Found by** a model that tried the suspects.

**Cause.** The newcomer could start only by a restart of the `up` that ran all three, and the other two then waited for the old port.

**Fix.** If that `up` is running beside the cluster file, the seat passes first, as it does for a gateway that is down.

**Test.** `test_a_gateway_of_one_up_moves_to_another_port`.

**Not done.** A planned cluster with most gateways on one machine still needs `--gone`, since the command cannot see its `up`.
