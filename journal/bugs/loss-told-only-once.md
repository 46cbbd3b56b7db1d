# A killed restore, given again after a restart, did not tell of its loss

**Found by** a model tester.

**How it showed.** `gateways found` was killed before it printed that entries were lost, and the gateways restarted. Given again, it said only that the log was founded already.

**Cause.** Only the run that made a restore, or found it just made, told of its loss.

**Fix.** Every later `found`, with or without `--restore`, says that an earlier restore found entries lost. Nothing can tell whether a person has read that, so it is always said.

**Test.** `test_a_loss_is_told_again_after_the_gateways_have_restarted`.
