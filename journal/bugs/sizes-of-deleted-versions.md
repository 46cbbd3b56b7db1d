# `/v1/sizes` served versions that retention had deleted

**Found by** a tester (a model).

**How it showed.** `/v1/results` called them `deleted`, so the answer depended on when the publisher had started.

**Cause.** A publisher answers from the outlines that it remembers.

**Fix.** Outlines from before the newest window are checked against what the log has kept.

**Cost.** Such a request needs a gateway, as `/v1/events` does. The reading is shared for a second.

**Test.** `BrowsingTest.WhatRetentionDeletedHasNoSizesThoughThePublisherShowedIt`.
