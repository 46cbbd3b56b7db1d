# A list view raised `formed` for a piece that an old group had shed

**Found by** a model tester. A model made it happen with `replay`.

**How it showed.** Eight of a group's twenty names began to move on their own. A list view raised `formed` for them in 5 of 16 files, and the market's view of the same names in none.

**Cause.** The market's view looks for a group's present members in every earlier result. A list view has only its last result. The piece grew a member at a time, so most of it was never in the old group one result before.

**Two fixes were undone** in an earlier attempt, as they hid true events. Their code was not kept.

**Fix.** While a group may still form, its counters name the one older group that it has most members from, and how many, less those that went back. If that is most of it, it has not formed.

| Made files, 16 of each | `formed` in the market's view | In the list before | Now |
|---|--:|--:|--:|
| Eight of twenty leave | 0 | 5 | 0 |
| Six leave, and four outsiders join them | 0 | 3 | 1 |
| A new group shares three names with an old one | 16 | 16 | 16 |
| A new group takes half of one that is fading | 16 | 16 | 16 |
| Overlapping groups come and go | 27 | 27 | 27 |

**What is left.** Members that are in no group between the two are not counted, which may explain the one event that remains. Its four outsiders did start to move with the rest.

**Cost.** Two more numbers in a result for each such group. Those of 0.6.0 are still read.

**Tests.** `tests/e2e/test_shed_piece.py` and `Spells.GoOnFromThoseOfRelease060`.
