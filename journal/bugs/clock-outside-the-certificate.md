# A node whose clock was before the certificate's start never joined, and `status` called an expired one down

**Found by** models: the first by a tester, who saw it in 0.6.0 too.

**How it showed.** In a secured cluster that was just planned, a publisher that was two hours slow answered 503, and logged only `stale: no quorum`.
Once the certificate had expired, `status` called each running node `down`, with `certificate verify failed`.

**Cause.** A caller checks the certificate's dates by its own clock, and the certificate starts only an hour before it is made. OpenSSL gives one reason for every failed check.

**Fix.** The start is not checked under the authority that `plan` made, which signs nothing in advance. Under another, the node warns as it starts.
A caller's error names the date that failed, and `status` says `certificate expired`.

**Not changed.** A clock beyond the certificate's end looks just like a true expiry, which must be refused. The messages name both. Python and browsers check both dates, and say so themselves.

**Tests.** `tests/operations/test_secured_clocks.py`.
