# Which pages may read

Behind nginx the page never started, and under `plan --alias` it had no second publisher. A publisher accepted only an `Origin` that was its own `Host` or
in the cluster file, and applied that to the page's own scripts too.

| Option | Why not |
|---|---|
| List the origins in the cluster file | Every proxy would need a setting and a restart, and the default would still hang |
| Take the aliases from the certificate | It mends the alias, but gives no port and does nothing for a proxy |
| Trust `X-Forwarded-Host` | nginx does not send it by default |
| Trust `Sec-Fetch-Site` | Browsers send it only to secure addresses. We did not try it. |
| **The page shows a secret** | Chosen |

The check exists because a browser lends its cookie, and its reach into loopback, to any page. A secret that the page puts in the request itself is not lent,
and the page already did that with its ticket. A same-origin GET has no `Origin`, so a page can read `/v1/cluster` through any proxy, and a foreign page cannot.

A cluster without credentials had no ticket, so it now gives a `pass`. A random key in each process would fail behind a proxy with several
publishers, and after each restart. So it is signed with the cluster's id, and a copied link now carries only six of the id's 16 digits.
Links of 0.5.0 hold the whole id. Someone who has one, and gets its author to open a page on the cluster's own machine, could read that cluster's results.
