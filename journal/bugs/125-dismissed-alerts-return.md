# Dismissed alerts returned after a change of view

**Found by.** A model that tested positions.

**How it showed.** They came again on switching view and back. The times of open ones kept the old zone.

**Cause.** The causes were forgotten at each change of view, and the list was drawn only when it changed.

**Fix.** Each view keeps its causes, and a new zone redraws the list.

**Test.** `tests/browser/test_alerts.py`.
