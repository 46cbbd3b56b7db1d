# A list view replayed under another reach than it had

**Found by** a model that tested real processes.

**How it showed.** After `list_reach` was raised for a new list view, its replay and exported graph differed from its live results until the window had filled.

**Cause.** Replay made the list view a view of every step's settings, which lengthened the tape's reach before the operator had.

**Fix.** The tape keeps the recorded settings, and the list view is resolved against them and followed on it, as a judge does. Versions whose reach is too short for the view are left out with a warning. Only `--window`, `--horizon` and `--emerging` lengthen the reach. Lists no longer pass through the reslotter, which they never needed. The definition at `--to` was inferred from the last result before it; it is now found from the recorded chain of definitions, so a version that no judge reached gets the right one.

**Cost.** A view can no longer be replayed over a past with a shorter reach unless `--window` is given.

**Test.** `tests/e2e/test_list_views_agree.py`.
