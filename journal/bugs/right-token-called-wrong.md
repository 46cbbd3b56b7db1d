# The page called the right token wrong during an outage

**Found by** a tester (a model) of the fix of bug 249, which brought it.

**Cause.** A publisher that is cut off now answers a sign-in with 503, and the page took every failure for a wrong token.

**Fix.** Only 401 and 403 mean that. For the rest the page says to try again.

**Test.** `web/test/sign-in.test.js`.
