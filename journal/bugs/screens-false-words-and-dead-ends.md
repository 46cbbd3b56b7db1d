# The screen's false words and dead ends

**Found by** a tester (a model) of release 0.8.0, in Chromium. A break-up's alert opened no group, stepping back past a share or making a list in history showed nothing, an emerging group stayed open for good, and a limit of 25% became 25 in money.

**Cause.** Each had its own. `or_later` found a hidden result and gave up. Sentences about missing versions, empty lists and emerging views said more than was known.

**Fix.** An alert opens the group where it was listed, `or_later` starts at the share, a saved list is shown live, and the sentences say only what is known. A version that a restore has lost still has the cause `no quotes`, since the log cannot tell it from a night. Both sides of a residual group share its row, and a deletion names the book's rules.

**Cost.** None. **Test.** `tests/browser/test_what_was_seen.py`, `test_history.py`, `test_crowded_screen.py`, and `tests/operations/test_private_views.py`. The start of the events' range, the clearing of an old error and the row's layout have none.

**A regression,** found by a tester (a model). A burst's row had its worst alert's text with its newest one's end, rule and link, so a lasting breach read as ended. The row is now all of one alert, and one that lasts comes first.
The test is `test_a_bursts_row_tells_of_one_alert_throughout`.
