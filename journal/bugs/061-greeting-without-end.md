# A restarted publisher is greeted without end

**Found by** a model tester of results.

**How it showed.** With eight views of large results, a restarted publisher stayed stale or late for good.

**Cause.** The greeting was larger than the bound on a follower's backlog. The next record found the follower slow, and it was greeted again once it had drained.

**Fix.** `BacklogWatch` raises the bound by what was sent as a catch-up, until the backlog has come down, and gives one version's burst half a second. Gateways, correlators and relays all use it.

**Test.** `Greeting.IsSentOnceHoweverLongItTakesToRead`, and `BacklogWatch.*`.

**Cost.** A follower that has stopped reading holds its greeting and half a second of records more. The frames are shared between followers.
