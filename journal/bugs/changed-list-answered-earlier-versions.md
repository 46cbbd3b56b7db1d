# A changed list answered versions from before the change

**Found by** a tester (a model), on real processes.

**How it showed.** A judge was paused for 6 s, and the view changed in the fifth. Five versions before `first_version` got the new symbols, so their replay changed.

**Cause.** Judges and the leader bounded a result by the view's creation, not by its definition's.

**Fix.** Judges give a new definition no live version before the newest that was sealed at the change.

**Cost.** Earlier live versions that had no result at the change are `never computed`.

**Test.** `ListViews.AChangedListAnswersEarlierVersionsOnlyIfTheyAreInTurn`.

**A failed attempt.** The first fix applied that bound to fed files too. Of 28 changes during a file of 3,000 versions, 27 then left 14 or 15 versions without a result, where none had before.

**Left open.** The newest sealed version, and those of a file that is being fed, still go to the new definition if they had no result at the change. Each result states its definition, but
their replay changes as the result comes: `tests/bugs/test_changed_list.py`. Refusing the newest would skip a version at any change between a seal and its result.
A change can also still skip versions of a fed file, by reading if the log has left a result undecided for 250 ms. On a saturated machine, 443 changes left 3 gaps of 2 versions.
The whole fix, not yet tried, is that judges and the leader keep the former definition until it has answered its own versions.
