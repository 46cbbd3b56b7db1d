# A simulation waited for a gateway that keeps another log

**Found by** new seeds of whole clusters: 1000002, 1000016, 1000017 and 1000040, of 40. On 0.6.0 it failed in one seed of 48.

**How it showed.** `GrownFromOne` never settled. The first gateway showed `other log`, and the rest ran on.

**Cause.** The test was wrong. A random fault put back a disk from before the growth, which is a restore. Promise L7 says that such a gateway shows `other log`, and the manual has the operator empty it. The test had no such operator.

**Fix.** If the cluster does not settle, and that gateway has such a disk and shows that state, the test empties it and asks again. The faults, limits and checks of promises are as before.

**Test.** Those four seeds pass.
