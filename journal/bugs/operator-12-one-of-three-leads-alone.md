# A sound gateway of three led alone with an earlier cluster file

**Found by** a model that tested the operator's commands.

**Cause.** The file had it at an address that its roster lacked, which counts as a move of the log. A single gateway has nobody
to agree that with.

**Fix.** A folder whose roster has several seats goes on alone only after `comove gateways found`.

**Test.** `test_one_of_three_does_not_lead_alone_with_a_file_from_before_it_moved`.

**Cost.** That command, when one gateway's folder is restored as a cluster of one.
