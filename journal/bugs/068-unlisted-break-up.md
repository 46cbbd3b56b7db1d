# A group that is pushed off the list never breaks up

**Found by** a model tester of results.

**How it showed.** A group of 12 was displaced by larger ones, dissolved 40 steps later, and raised nothing.

**Cause.** A break-up was looked for only in the 15th result after the group had left.

**Fix.** It comes at the first result, from that one on, in which the group is seen to have fallen.

**Test.** `test_a_group_that_was_pushed_off_the_list_breaks_up_when_it_dissolves`.

The fault campaign `roles` then caught a break-up whose fall was 0.049 of the 0.05 that is needed. A judge had restarted 28 s before, and took a part of an earlier window for the whole. That hardly mattered with one look, but the event now comes at the very crossing. So a fall is measured only against windows that are wholly known, and a sample only against itself.

**Left.** The event must name a result that lists the group, within the 120 that events depend on. A group that dissolves later than that raises nothing.
