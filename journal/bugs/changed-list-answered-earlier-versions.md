# A changed list answered versions from before the change

**Found by** a tester (a model), on real processes.

**How it showed.** A judge was paused for 6 s, and the view changed in the fifth. Five versions before `first_version` got the new symbols, so their replay changed.

**Cause.** A definition was gone as soon as it was replaced, though sealed versions might await its results.

**Fix.** Each version is answered by the definition that it was sealed under.

- The leader writes the first version that a definition answers into it. Judges, the leader and replay all go by that number.
- If versions await the definition that a change replaces, the same change keeps it in the catalog, under `former/`. So judges and checkpoints get it with no new message. It is removed once they are answered or too old, or the view is dropped.
- A judge keeps the drafts that a change leaves valid, and moves a view to its other worker only when it lacks no result.

The same number mends a kin. After a drop and a return between a seal and its result, that version was `not yet` for good. It is now `never computed`.

**Cost.** Former definitions take up to 4 MiB of the catalog; beyond that their versions are skipped. Removing one takes a further change of the catalog. A view that has grown large shares the small views' worker until it has caught up.

**Test.** `tests/e2e/test_changed_list.py`, and `ChangedLists.SkipNoVersionThatAwaitedItsResult`. The simulator checks each result against the definition at its seal, and `ListSabotage.AResultByADefinitionFromAfterItsSealIsCaught` shows that check bite.

**Failed attempts.** The first fix only kept a new definition from earlier versions. Of 28 changes during a file of 3,000 versions, 27 then left 14 or 15 versions without a result. The second let it answer a fed file's versions and the newest live one, whose replay then changed as the result came. On a saturated machine 443 changes still left 3 gaps.
