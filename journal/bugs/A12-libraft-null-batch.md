# Entries were submitted to libraft without their batch

**Found by** a model reviewer of release 0.4.0, who built libraft with its assertions on.

**Cause.** `RAFT_SUBMIT` requires an entry's `batch` to be set, though it never reads it. Debian's build has no assertions,
so nothing showed.

**Fix.** `Core::submit` sets it.

**Test.** Sanitized builds compile libraft from its source, with assertions, so every simulator test of the log there is one.
`-D COMOVE_RAFT_ASSERTIONS=ON` does the same for any build.
