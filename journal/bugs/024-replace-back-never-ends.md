# Moving a gateway back to its old process never ended

**Found by** a model that tested the operator's commands.

**Cause.** A process that has lost its seat may have it again only through the rejoin gate, and nothing restarted it.

**Fix.** It starts its role again by itself.

**Tests.** `test_a_gateway_moves_back_to_its_old_process`. `AReplacedProcessHasItsSeatAgainOnlyAfterARestart` had required that it
stays out, and now requires that it comes back gated.
