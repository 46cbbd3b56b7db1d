# A request that was given up undid a later one

**Found by** a model that tested real processes.

**How it showed.** A paused publisher woke, found an abandoned `PUT` in its socket, and made a view again that had since been created elsewhere and dropped.

**Cause.** Nobody asked whether the caller was still there, and the condition that the view is absent holds again after a drop. `settings --apply` had no condition at all.

**Fix.** A change is decided only while its caller's connection is open. From there on it is conditional on a fence in the catalog, which every request for that name writes, also one that changes nothing. Names share 256 fences, so they need no expiry and no clock. Settings name the serial that they replace, and a request for the present ones is logged too.

**Cost.** A `PUT`, `DELETE` or `settings --apply` that changes nothing now writes a small record. A client that half-closes its connection gets 503.

**Test.** `test_a_request_whose_caller_hung_up_does_not_bring_a_dropped_view_back`, `Admission.AChangeThatWasHeldUpDoesNotUndoALaterOne` and `Settings.ARequestThatWasHeldUpDoesNotUndoALaterOne`.

**Passed over.** A tombstone for each name either grows without bound or expires, and then the old condition holds again.
