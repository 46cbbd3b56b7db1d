# A job that started a run every few seconds stopped all results

**Found by.** A model that tested the core.

**How it showed.** Beside a declared line that had ended, nothing was sealed for as long as the job sent rows that were a few seconds old. Release 0.4.0 has it too.

**Cause.** Every start from the past began the 5 s for declared lines anew, for the same window.

**Fix.** A window's wait begins anew only when a further declared line passes it, or brings an earlier window. A flat bound was rejected: a loop that
sends many declared lines one after another is right in 0.4.0, however long it takes.

**Test.** `BesideAPollingJob` and `DeclaredLinesMayBringTheirHistoryOneAfterAnother` in `tests/unit/gateway/sealer_test.cpp`.

**Cost.** Beside such a job, old windows are sealed 5 to 10 s later. A site cannot tell the starts of other logs' lines apart, so they prolong its wait
for up to 30 s, while the main log has not sealed the version.
