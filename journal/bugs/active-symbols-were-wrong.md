# `/v1/symbols` called nobody active

**Found by** a tester (a model), on real processes.

**How it showed.** The members of a list's group were not `active`. For a deleted version it answered 200 with none.

**Cause.** It gave the market's slot holders, which a list does not need, and did not notice that it had found no step.

**Fix.** A list's are all but its unknown symbols. A deleted version gets 404 `deleted`.

**Test.** `test_the_members_of_a_lists_group_are_active_without_a_slot` and `BrowsingTest.WhatRetentionDeletedSaysSoAndRaisesNoEvent`.
