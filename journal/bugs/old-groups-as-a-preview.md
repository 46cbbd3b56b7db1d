# Old groups passed for a preview

**Found by** a tester (a model) of release 0.8.0. A stale or cut-off publisher answered `/v1/preview` with 200 and no mark.

**Cause.** The route took the newest result, however old. So did `/v1/related` without a version.

**Fix.** One check before all routes of history: without a quorum such a request is refused, and if the view is not live its answer has `stale`. Refusing that too was rejected, since a preview is for the hours in which no window closes.

**Cost.** Such an answer is not compressed. **Test.** `tests/e2e/test_true_history.py`, which goes through the OpenAPI file.
