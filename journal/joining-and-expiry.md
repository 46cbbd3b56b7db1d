# Letting a machine join without a new certificate

## The problem

`plan` makes an authority, signs one certificate that names every host, and throws the authority's
key away. A machine at a new address was therefore refused by every caller until the whole cluster
had been given a new authority and certificate, in two rolling restarts. That is the worst time for
it, since a machine usually joins because another has died.

## Options

| Option | For | Against |
|---|---|---|
| Keep the authority's key, and sign a certificate for each new machine | Browsers and Prometheus accept the new address too. | Traders' browsers trust that authority, so whoever finds the key can pose as any web site to them. Name constraints cannot cover addresses that nobody knows yet. Existing clusters have no key to keep. |
| Put a fixed name in the certificate, and have callers ask for that | No key is kept. | Existing certificates lack the name, and so would one from a firm's own authority. |
| Skip the name check when the issuer is one of our authorities | No key is kept, and existing certificates work. | Browsers still need the name, so a publisher at a new address needs an alias or a renewal. |

We chose the last. All nodes hold the same key, so the name never told one node from another: the
chain alone proves membership. The issuer's name is inside the signed certificate, and the chain is
still checked against the cluster's own trust file. A certificate from any other authority must name
its host, because that authority signs for other services as well; a test holds that.

## The 826th day

The certificate began a day before it was made and ended 825 days after, which is 826 days and a
second by the rule that counts both ends. It now begins an hour early and lasts exactly 825 days.
With a day's allowance, `--valid-days 1` would have expired as it was made.

After expiry, links that are up stay up, so a cluster looks healthy until its first restart or
reconnection. That is why a node calls itself not ready from that moment, although it still works.
