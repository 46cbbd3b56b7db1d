# The report's file was another report than its page

**Found by** a tester (a model) of release 0.8.0, in Chromium.

**Cause.** The download asked for the day anew. Asking for the same range would still miss alerts and marks that came between.

**Fix.** The CSV comes in the same answer as the page. A group that broke up has the size that it had, and the address keeps the view.

**Cost.** The page's answer holds the report twice, and each is audited as an export. **Test.** `tests/browser/test_what_was_seen.py`.
