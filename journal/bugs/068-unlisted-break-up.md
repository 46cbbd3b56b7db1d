# A group that is pushed off the list never breaks up

**Found by** a model tester of results.

**How it showed.** A group of 12 was displaced by larger ones, dissolved 40 steps later, and raised nothing.

**Cause.** A break-up was looked for only in the 15th result after the group had left.

**Fix.** It comes at the first result, from that one on, in which the group is seen to have fallen.

**Test.** `test_a_group_that_was_pushed_off_the_list_breaks_up_when_it_dissolves`.

The fault campaign `roles` then caught a break-up whose fall was 0.049 of the 0.05 that is needed. A judge had restarted 28 s before, and took a part of an earlier window for the whole. That hardly mattered with one look, but the event now comes at the very crossing. So a fall is measured only against windows that are wholly known, and a sample only against itself.

**Second fix.** The event had to find its group's listing among the 120 results that it depends on, so a later fall raised nothing. Now each result carries a label for each watched group, and the judge keeps watching one that it sees hold together off the list. Its first fall is an event, from that result alone. Watching every group for good was rejected: one that was absorbed would break up a second time beside the whole, and one that had faded long ago would do so by noise.

Retention can delete so old a listing. That now hides the one event, and not all that lie between.

**Test.** `tests/e2e/test_event_memory.py`, for falls from 50 to 1,250 steps after the push.

**Cost.** About 50 bytes of a result for each watched group. At most `2 * groups + 4` are watched, as before.
