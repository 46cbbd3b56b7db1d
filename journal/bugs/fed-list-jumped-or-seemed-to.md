# A list view jumped over a fed file's versions, or was said to have

**Found by** `tests/e2e/test_fed_lists.py`, which failed now and then on a busy machine. A model found four causes by reading, and made each happen.
Six runs of the old program on one core passed, so which cause struck in the failed runs is not known.

| How it showed | Cause | Fix |
|---|---|---|
| `feed` failed, as a list view had "jumped". | The view was dropped and made again between two seals. That left no absence, so the versions which the drop had settled counted as a jump. | The empty absence is kept. |
| A view lacked 15 versions after its judges had been slow, paused or restarted. | A judge answers only its newest step. One that was given the view later was ahead of it, waited 400 ms for another judge, and then jumped. | It reads the steps again, from the first one that a fed file is owed. |
| A view lacked 128 versions after a change, though it had never stood still for more than a second. | The leader told progress by `lag()`, which stays at its bound until the new definition has a result. So it gave up after 10 s. | It goes by the version that the slowest view has reached. |
| A jump went unreported. | It ended at the oldest open version, whose forerunner the ledger had forgotten. That is where a judge that has fallen behind goes on. | The checkpoint has `before_open`. |

**What is left.** Lists that stand still for 10 s while the market's views keep up are still given up on, and `feed` says so.

**Cost.** A judge that goes back reads a window of steps again, and its other lists wait for that. Live versions never cause it. A checkpoint has one more field.

**Tests.** `FedLists` in `tests/sim/cluster/lagging_lists_test.cpp`, `Books.TellOfAJumpToTheOldestOpenVersion`, `Books.CallNoVersionThatADropHasSettledAJump` and
`test_nor_does_one_that_is_dropped_and_made_again_between_two_seals`. Only the last runs real processes.
