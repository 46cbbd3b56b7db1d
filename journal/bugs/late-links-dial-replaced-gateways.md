# Links that were made on first use dialled gateways that had all been replaced

**Found by** a model tester, on real processes. 0.6.0 does the same.

**How it showed.** All three gateways were replaced in turn. Running judges then computed no first list view, a publisher refused its first request about views, and `feed --follow` stopped at its first split.

**Cause.** Each `GatewayDialers` started from the cluster file, and kept what it learnt to itself.

**Fix.** They share the gateways' present addresses, by the list that they were given. That is for the whole process, since blocking clients make an `Env` for each query.
One that starts from such addresses also asks at the file's while it reaches nobody, in case a restore has gone back there.

**A failed attempt.** Sharing every roster that was heard broke a restore at other addresses: the backup's gateway sent the others' clocks to the old addresses, and they stayed there through their restart. Only a link that knows its log now shares.

**Test.** `test_a_link_that_is_made_once_all_the_listed_gateways_are_gone_finds_the_new_ones`.
