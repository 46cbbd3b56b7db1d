# Python's `finish()` waited 30 s for a view that was added after its versions, and failed

**Found by.** A model that read the fix for added views.

**How it showed.** On a site's line, or if the view was added while the line was open.

**Cause.** It went by what its own log had said when it connected. A site does not know what the main log has sealed.

**Fix.** While a view stands still, it asks the main log each second.

**Test.** `python/tests/test_added_views.py`.

**Cost.** Such a `finish()` takes a second longer, and needs to reach the main log's gateways in order to end early.
