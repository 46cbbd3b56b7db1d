# An open alert kept its first figure

**Found by.** A model that tested positions.

**How it showed.** It said 12% after a new file made it 90%.

**Cause.** Its text was made once.

**Fix.** Each result renews the figures of open alerts. One whose breach is over, or whose positions are replaced, says
"held". A group and a book have one alert, whether members or followers raised it.

**Test.** `tests/browser/test_alerts.py`.
