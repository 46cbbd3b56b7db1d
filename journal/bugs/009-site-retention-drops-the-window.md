# A site's retention dropped the newest window

**Found by.** A model that checked a record of requests against the promises.

**How it showed.** With no fault, a site deleted quotes 22 s after acknowledging them, inside a window of 300
steps.

**Cause.** A checkpoint had room for one mark to keep, and the uplink's replaced the window's.

**Fix.** A checkpoint keeps a mark for each stream, and retention respects them all.

**Test.** `RetentionKeepsEachMarkThatACheckpointNames` in `tests/sim/log/only_copy_test.cpp`, and
`tests/e2e/test_site_retention.py`.

**Cost.** A site keeps a window of quotes, as the manual said. The checkpoint has a new field.
