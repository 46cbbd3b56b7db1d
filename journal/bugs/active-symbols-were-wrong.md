# `/v1/symbols` called nobody active

**Found by** a tester (a model), on real processes.

**How it showed.** The members of a list's group were not `active`. For a deleted version it answered 200 with none.

**Cause.** It gave the market's slot holders, which a list does not need, and did not notice that it had found no step.

**Fix.** A list's are all but its unknown symbols. A deleted version gets 404 `deleted`.

**Test.** `test_the_members_of_a_lists_group_are_active_without_a_slot` and `BrowsingTest.WhatRetentionDeletedSaysSoAndRaisesNoEvent`.

## A past answer followed the present

**Found by** a tester (a model), with a list of 150 unknown symbols. One that was first quoted later became `active` at an earlier version.

**Cause.** A result names only 100 unknown symbols, and for the rest the answer went by the log's present ones.

**Fix.** Then it builds the version's window, which has them all. Naming all in each result would have made the log larger at every step.

**Cost.** For such a list, the answer takes as long as the first question about related names; not timed. **Test.** `test_a_lists_past_active_symbols_stay_though_its_result_cannot_name_the_unknown`.
