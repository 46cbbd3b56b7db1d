# A result behind a skip was old and unmarked

**Found by** a model that tested real processes. A Python loop spent 4 s on a skip, and then got a result of 5.5 s with `late=False`.

**Cause.** One message from a publisher can give a skip and a result. Both were judged at once, and handed over in turn. The C++ client behind `watch` did the same.

**Fix.** Both clients add the time since then as they hand the result over. The screen handles the two in one task, and the followers of the log mark each result as they deliver it.

**Test.** `test_a_turn_spent_on_a_skip_counts_towards_the_age_of_the_result_behind_it`, and `Stream.TheTimeThatAClientSpendsOnASkipCountsTowardsTheResultBehindIt`.

**Cost.** One reading of the clock for each result.
