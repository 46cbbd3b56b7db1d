# Lookups said "deleted" while the gateway that kept the most was paused

**Found by.** A model that tested the clients and connectors.

**How it showed.** With the only gateway without a limit paused for 3 s, the API answered 404 `deleted` for
versions that were there again afterwards.

**Cause.** After 0.3 s a reader took the best answer so far, and did not know what the silent gateway held.

**Fix.** A page that starts late names the gateways that were last known to keep more. The reader fails, as
for any outage, rather than answer without one of those. Nodes that follow the log still go on without it.

**Test.** `tests/sim/gateway/long_outage_test.cpp`.

**Cost.** While such a gateway is down, `export quotes`, `/v1/range` and other reads from the very start fail.

**Also.** Waiting for every gateway was rejected: under equal limits it would make any one outage stop those
reads.
