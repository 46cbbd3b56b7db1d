# Signing in could hang, or stay on show after it was done

**Found by.** A model that tested the screen.

**How it showed.** A sign-in had no time limit. After one in another tab the page went LIVE behind the dialog. A
replaced cluster's search text stayed.

**Cause.** The two requests had no signal, the page stopped trying while the dialog was open, and the search was not
among the things reset.

**Fix.** They have 10 s. The page goes on trying every 2 s, and closes the dialog when it is let in. The search is
cleared.

**Test.** `tests/browser/test_tabs.py` and `tests/browser/test_troubled_screen.py`.
