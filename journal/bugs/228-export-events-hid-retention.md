# An export of a list view's events hid what retention had cut

**Found by** a model that tested real processes.

**How it showed.** `export events` left out the deleted start of its range, with no warning.

**Cause.** It warned only where a result's events were unknown, and a list's results state their own.

**Fix.** It follows the chain of results, and warns wherever one names a predecessor in the range that it was not given. A range that is deleted whole says so.

**Cost.** None.

**Test.** `test_an_export_of_a_list_views_events_says_that_results_are_deleted`.
