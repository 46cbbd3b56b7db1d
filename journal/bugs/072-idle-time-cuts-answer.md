# A request on an idle connection is cut off

**Found by** a model tester of results.

**How it showed.** After 29.4 s of idleness, a lookup that took a second got no answer.

**Cause.** One deadline covered the wait for a request and its answer.

**Fix.** It is set anew when the request has come.

**Test.** `Limits.TimeSpentIdleDoesNotCountAgainstAnAnswer`.
