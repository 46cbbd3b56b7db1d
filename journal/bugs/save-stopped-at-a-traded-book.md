# A save of many books stopped at a traded one, and did not say so

**Found by** a tester (a model) of release 0.8.0, in Chromium. Deleting a book or a list that had changed failed too.

**Cause.** Each request was conditional on the revision that the dialog had read, and trades change that.

**Fix.** A replacement or a deletion is ordered by `Seen-Revision` alone. Reading the revision anew before each try was written first, and dropped because a busy book would never have held still. If a save fails, the dialog says how far it came, and unticks what is saved.

**Cost.** A save replaces what another user has put since the dialog opened. **Test.** `tests/browser/test_what_was_seen.py`.
