# `export graph` blames retention for an empty version

**Found by** a model tester of replay.

**How it showed.** A version in a pause gave "retention has dropped part of the window", in a cluster with no retention.

**Cause.** The cut window of a step that was read only as a run-up counted as one that was asked for.

**Fix.** Only selected versions count. The nearest earlier one comes from the next step's `previous`.

**Test.** `test_an_empty_version_is_not_blamed_on_retention`.
