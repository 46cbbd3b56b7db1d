# A node whose clock is outside the certificate's life never joins, and `status` calls an expired one down

**Open. No fix was tried,** for lack of time.

**Found by** models: the first by a tester, who saw it in 0.6.0 too.

**How it shows.** In a secured cluster that was just planned, a publisher that is two hours slow answers 503, though most gateways have the right time. Its log says only `stale: no quorum`.
One that is 900 days fast does not join either.

Once the certificate has expired, `status` calls each running node `down`, with `certificate verify failed`. Those nodes' logs do say that it has expired.

**Cause, inferred.** A caller checks the certificate's dates by its own clock, and the certificate starts only an hour before it is made. `status` is such a caller.

**Where to start.** Skip the check of the start for the cluster's own authority, and report why a verification failed. A fast clock cannot be told from a true expiry.

**Test.** `test_status_names_an_expired_certificate`. The slow clock has none yet. A test that restarted a whole machine two hours slow showed it in five runs of five.
But in three of three on one crowded core, `status` never had answers from all nodes within a minute. The cause of that was not looked for.
