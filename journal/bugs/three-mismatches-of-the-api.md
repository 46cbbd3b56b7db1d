# Three mismatches of the API

**Found by** testers (models) of release 0.8.0: with WebSocket's compression, with our OpenAPI file, and with spreadsheets.

**Cause.** Beast leaves a window of 15 bits out of its answer. The schema lacked four causes. The CSV of gains did not guard names such as 0700.

**Fix.** The answer names the window, the schema has the causes, and all CSVs of the API share one function for text.

**Cost.** None. **Test.** `Frame.AnAgreementNamesTheWindowThatWasOffered`, `tests/e2e/test_true_history.py`.
