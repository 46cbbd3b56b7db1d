# A test of the HTTP API waits 30 s in its fixture

**Found by** the full CI, at commit `9f5794f`, under AddressSanitizer and a load of 240.

**How it showed.** `WindowsTest.MoreScreensThanThereMayBeQueriesShareOneAnswer` failed in `Site::run_until`. Twelve copies on four
cores each failed within a few runs.

**Cause.** The fixture was wrong, and has been since 0.4.0. It decides 2,002 results before the publishers run, and waits until the last
is current. If they need over 1.5 s for the backlog, that result is rightly stale as it comes, and no other follows.

**Fix.** `Site::publish` lets the publishers work off the backlog before it decides its result. No assertion or limit changed.

**A wrong guess.** The 30 s looked like the server's patience with one of the 200 connections. The test's body had never run.
