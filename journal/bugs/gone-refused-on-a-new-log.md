# `replace --gone` called a gateway empty that had the whole log

**Found by** a model, as a refusal that came once on a new log.

**How it showed.** One gateway was gone, and another had restarted before its first checkpoint. The command said that most gateways would be empty, and asked for a restart of the third.

**Cause.** A gateway was called empty if it had applied nothing. One that waits at its gate without a checkpoint has not, whatever its disk holds.

**Fix.** It is empty if it has no entry and no checkpoint.

**Test.** `test_a_gateway_that_has_restarted_without_a_checkpoint_is_not_called_empty` in `tests/operations/test_operators_slips.py`.
