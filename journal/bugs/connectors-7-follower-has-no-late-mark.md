# A C++ `LogFollower` gave old results as it gave fresh ones

**Found by** a model tester of the connectors.

**How it showed.** Eight seconds after a feed had ended, a new follower got its last groups with no mark, and never heard that results had stopped.

**Cause.** It is the nodes' own reader of the log, and only publishers judged a result's age.

**Fix.** It asks the gateways for the time, sets `late` on each result as it hands it over, and calls `on_stale`. Nodes turn that off.

**Test.** `FollowerAges.*` in `tests/sim/gateway/freshness_test.cpp`.

**Cost.** A second link to each gateway. A first result that comes before the time is known is marked late, though it may not be.
