# A changed list answered versions from before the change

**Found by** a tester (a model), on real processes.

**How it showed.** A judge was paused for 6 s, and the view changed in the fifth. Five versions before `first_version` got the new symbols, so their replay changed.

**Cause.** Judges and the leader bounded a result by the view's creation, not by its definition's.

**Fix.** Both bound it by the newest version that was sealed at the change.

**Cost.** Earlier versions that had no result at the change are `never computed`, also those of a fed file. The newest sealed one may still go to the new definition, as for a new view, and its replay then follows its result.

**Test.** `Books.TakeNoResultFromBeforeAViewWasChanged`.

**Passed over.** Refusing that version too: any change between a seal and its result would skip a version, and after a file's end the view would have no current result.
