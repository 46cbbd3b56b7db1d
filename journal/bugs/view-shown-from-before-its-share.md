# A reader saw a list's history from before it was shared

**Found by** a model that tested release 0.8.0.

**How it showed.** The owner changed only `shares`. The reader could then read every result since the list last changed, also for a time in which the share had been taken away.

**Cause.** A new share was given the date of the view's definition.

**Fix.** A new share takes the date of the entry that gives it. The log does not say when a share of 0.8.0 was given, so such a one counts from the latest date that it can have: the list's last change if it is older than that, and otherwise the view's last change of any kind. A group's `since` also told of the time before, and is now at least the reader's first version.

**Tests.** `test_a_view_counts_from_its_share_and_not_from_its_list` in `tests/operations/test_shared_past.py`, and `ListShares.OfTheLastReleaseCountFromTheLatestDateThatTheyCanHave`.

**Cost.** After the upgrade, a reader of a view that has changed since it was shared loses the history before that change. The owner keeps all of it. A reader's results are searched for `since`, and copied if it is too early. Answers about a shared view's past are no longer sent compressed.

**Found again** by a model that tested the fix. An event just after the share gave the size and sample of a group from before it. A reader now gets no event whose `listed_at` is hidden, in history, reports or results, and a rule raises no alert for it. The index's files keep all events, since they serve everyone. See `SharedSince.LeavesOutTheEventsOfEarlierListings` and `test_a_reader_is_not_told_of_a_group_as_it_was_before_the_share`.
