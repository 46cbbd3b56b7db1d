# `gateways replace` never ended at a site that was not linked

**Found by** a model tester, as a lead.

**How it showed.** With the main log down, `replace` at a new site said that the newcomer "is copying the log" until it gave up. The change had long been made.

**Cause.** The command waits until the newcomer is ready, and a site's gateway is ready only if the site takes quotes. `add` and `replace --gone` share that wait.

**Fix.** To `comove gateways`, a gateway is ready once it has its own log.

**Cost.** `gateways list` says `ready` of a gateway that `status` calls `not linked`.

**Test.** `tests/operations/test_unlinked_site.py`.
