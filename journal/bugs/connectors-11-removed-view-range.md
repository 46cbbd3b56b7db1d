# A removed view's range ends at a version with no graph

**Found by** a model tester of the clients.

**How it showed.** `last` was five versions after the last whole result, without `groups_first`.

**Cause.** A view's ending named only its last groups.

**Fix.** It names its last whole result too.

**Test.** `test_a_removed_view_ends_at_its_last_whole_result`.
