# A click wiped the panel of a group that had left, and the chart dropped members

**Found by.** A model that tested the screen.

**How it showed.** So did a change of its period. The chart lost members that stayed, and one that was searched for.

**Cause.** New options discarded the findings when no listed group could renew them. The sample is the members with the
smallest hashes, so a newcomer displaces one, and only one member could be asked for.

**Fix.** Such a group is studied as it last was. When the shared sample would drop a member that is charted or sought,
the page names its own with `keep`.

**Test.** `tests/browser/test_crowded_screen.py` and `tests/browser/test_true_states.py`.

**Cost.** A screen with a sample of its own no longer shares that answer with other screens, so its publisher works one
out for it every 3 s.
