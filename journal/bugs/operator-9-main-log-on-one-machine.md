# `plan` put the main log on one machine of five, with no warning

**Found by** a model that tested the operator's commands.

**Cause.** It warned by the number of machines, and not by those of the main log's place.

**Fix.** It warns by the machines that have the main log's gateways.

**Test.** `test_plan_warns_if_the_main_log_has_one_machine_of_many`.
