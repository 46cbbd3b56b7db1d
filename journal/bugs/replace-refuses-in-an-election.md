# `gateways replace` refused during a long election, and advised `--gone`

**Found by** `test_every_gateway_is_replaced_under_load`, at a load of over 300.

**Cause.** `replace` and `add` gave an election 3 s, and then took the log for one that cannot elect. Starved gateways took longer.

**Fix.** While most seats answer, vote and have rejoined, the command waits and says so, for as long as `--wait` allows. The 3 s count from the last time that this held.

**Cost.** Gateways that all answer but cannot reach each other now make it wait, where it refused.

**Test.** `tests/operations/test_long_election.py` cuts the gateways apart for the command's first 6 s. Without the fix it ends with "add --gone".
