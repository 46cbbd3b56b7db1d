# Hundreds of readers that called at once silenced a gateway

**Found by** a tester (a model). It was what [the first fix](operator4-2-handshakes-with-callers-that-gave-up.md) left.

**It showed.** While 300 readers waited for a gateway that had a twentieth of a core, `status` called it `silent`.

**Cause.** Each turn of the loop made one key exchange, of about 13 ms where OpenSSL prefers P-384. So every message, also of a peer, waited for one, and a greeting takes several turns.
A peer that called had no better place than a reader.

**Fix.** Key exchanges run on a thread of their own, in `HandshakeQueue`. Whoever has the cluster's private key offers the ALPN protocol `comove-node`, and goes first.
That mark is not authenticated, and decides nothing but the order. Within each kind the newest still goes first, and those that have hung up are dropped.

**Not chosen.** A bound on the handshakes' share of the loop: a single one takes nearly the 15 ms of a leader's shortest patience.
A queue of sockets in the listener: it cannot order callers whose hello is yet to come. A cheaper group: that is for the host's OpenSSL settings to say.

**Partly open.** The first test, in which the gateway gets a twentieth of a core, passed on a quiet machine and then failed in CI. At a load of 170 it failed 2 runs of 9,
and none of 9 without readers. So the crowd still counts, probably because the loop must accept and read each caller. `tests/bugs/test_crowd_of_callers.py` keeps its mark.

**Tests.** `test_order_of_callers.py`, in which 151 of 300 readers were greeted before the node, and now 4 to 8. Also `CrowdedListener.*`, which now goes by the order in which callers get their answers.

**Cost.** A thread on each secured node, and two wake-ups for each caller.
