# A row that was shown as left out was saved

**Found by** a tester (a model) of release 0.8.0, in Chromium. A footer with the fund's value made the gross 27.9 million for 2.89.

**Cause.** "Use and save" counted the rows with no instrument and accepted the file, in one go.

**Fix.** It asks whether they count, beside the totals.

**Cost.** One question. **Test.** `tests/browser/test_what_was_seen.py`.
