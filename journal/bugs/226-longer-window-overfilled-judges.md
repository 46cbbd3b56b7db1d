# A longer window overfilled the judges

**Found by** a model that tested real processes.

**How it showed.** `settings --apply` took a window of 3,000 steps, with which 60 lists that inherit it outgrew a judge's machine. Further views were still admitted.

**Cause.** A view's cost was stored when it was made, and a change of settings checked only names and reach.

**Fix.** Admission and placement work costs out from the settings in force. The leader refuses settings under which the views grow beyond the room. A view that a publisher admitted under settings that have just been replaced gets a conflict, and is decided again.

**Cost.** A list's entry states its size. Entries of 0.6.0 lack that, and are parsed whole at each admission until they are changed.

**Test.** `Admission.CountsWhatTheViewsInheritFromTheSettings`, and `tests/e2e/test_list_view_lives.py`.
