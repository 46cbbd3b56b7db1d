# False and missed events after another market closes

**Found by** a model tester of results.

**How it showed.** A break-up was missed, and steady groups were announced as `formed`, when the slots were compacted.

**Cause.** A watched group was remembered by its slots. And hindsight took an instrument in a new slot for a new instrument, whose earlier returns it read as 0.

**Fix.** A sample is the low halves of its members' keys. Hindsight follows its slots with `follow_slots`.

**Test.** `Renumbering.AGroupThatOnlyChangesSlotsHasNotRisen` and `AWatchedGroupIsSeenToFall`.

**Cost.** A sampled member takes 4 bytes of a result, where it took 1 to 3. Groups that 0.4.0 was watching at the upgrade are dropped, so one that left just before it raises no break-up.
