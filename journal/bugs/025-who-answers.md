# The commands took any process at an address for the gateway that was meant

**Found by** a model that tested the operator's commands, and one that tried the suspects. This covers 25 and 26.

**How it showed.** A host with two names was counted twice, and `replace` unseated a sound gateway for another's old process.
`status` with a file of three missed two added gateways that were down.

**Cause.** A `SeatReport` did not say who sent it, and `status` ignored both the name and the roster.

**Fix.** An answer under another name or address counts as none, and `replace` and `add` refuse an address at which a seated
gateway runs. `status` also asks the gateways that the roster has beyond the file's. A gateway that has stored its list of
founders now names that list in its advice.

**Tests.** Three in `tests/operations/test_operators_slips.py`. The advice has none.
