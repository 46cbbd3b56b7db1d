# Callers wanted a majority of other gateways than the log's voters

**Found by** two testers (models), in three ways. In each the log went on with one of its three voters down.

**How it showed.**

- While `gateways add` waited for its newcomers, a publisher that had the new file answered 503 for every list view.
- With a fourth seat that had no vote yet, a publisher that started said `no quorum`.
- After five gateways were restored onto three, nodes that had run on answered 503 for private views.

**Cause.** The catalog and lookups counted the gateways that a caller had ever dialled. [An earlier fix](clock-counts-gateways-without-a-seat.md) had mended
only the clock, and counted seats.

**Fix.** A gateway says how many seats its log has when it names the log. `GatewayDialers` keeps that and the newest roster, and alone says what is most or all of them.
The clock leaves out a seat without a vote only where it would raise the majority, so that a third clock still outvotes a wrong one during a replacement.

**Rejected.** Telling the whole roster always needs no new field. But callers move to a roster's addresses, which those behind a proxy cannot reach.

**Cost.** A field in `LogTag`, which older programs ignore.

**Test.** `tests/sim/gateway/keepers_test.cpp`.
