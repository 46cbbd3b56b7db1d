# A list view lacked a true `formed` in a correlated market

**Found by** a model tester.

**How it showed.** Forty names follow a market at a correlation of about 0.5, and eight or ten of them draw together half way. The market's view and 0.6.0's list raised `formed`, and this release's list did not.

**Cause.** [The fix for false ones](list-called-an-old-group-formed.md) made a group no newer than any earlier one that counts as the same.
Near the threshold, chance makes small groups that keep trading members. Each passed its age to the next, so all were old, and so was a true group that took one in.

**Fix.** Another group passes on its age only if it has been sound for over 30 results, or if names that were warming up are among them, as after a halt.

The cells count files with a `formed`, of 40 each, with seeds that were not used to choose the rule.

| Made files | Market's view | List, 0.6.0 | Before | Now |
|---|--:|--:|--:|--:|
| True: four kinds of correlated market | 85 | 126 | 71 | 106 |
| Of the market's 85, the list lacks | | 5 | 28 | 10 |
| False: half of a group at 0.8 halts, two sizes | 0 | 24 | 0 | 0 |
| The same at 0.6, where the rest often leaves the list | 4 | 6 | 0 | 1 |
| False: a piece is shed, two kinds | 0 | 37 | 5 | 6 |

The two views list different chance groups, so each still raises some that the other lacks. The list now raises more than the market's view, but fewer than 0.6.0's did.

**Still open.** A second tester halted half of a group for longer than the window, in a market at 0.45. What is left of the group dissolves among chance groups, so its return can pass for new.
At windows of 60 and 120, a list raised a false `formed` in 5 and 17 of 60 files, where it had in 2 and 15 before this fix. 0.6.0 raised more, and the market's view none of 24.
The fix stays, since it finds far more true ones. `tests/bugs/test_formed_after_a_halt.py` shows it. A cure would keep each member's past, which a list's result does not.

**Failed attempts.**

- Only lasting groups pass on their age: 5 of 60 halts raised a false one, since a remnant of three or four names flickers.
- A group that changes most of its members is new again: 2 of 60 halts did. Together with the fix it found 4 more of 120, and needed a further counter.
- Only a lasting group counts as [a donor](list-called-a-shed-piece-formed.md): no gain.

**Cost.** One more number in a result for each group that may still form.

**Tests.** `tests/e2e/test_halts_and_chance_groups.py`.
