# A watched symbol that changed groups raised no alert

**Found by.** A model that tested positions.

**How it showed.** It left one group and joined another within 30 results, in silence.

**Cause.** The cause was the symbol alone, so any group kept it from being news.

**Fix.** The cause is the symbol in one group.

**Test.** `tests/browser/test_alerts.py`.
