# Hundreds of readers that called at once silenced a gateway

**Found by** a tester (a model). It was what [the first fix](operator4-2-handshakes-with-callers-that-gave-up.md) left.

**It showed.** While 300 readers waited for a gateway that had a twentieth of a core, `status` called it `silent`.

**Cause.** Each turn of the loop made one key exchange, of about 13 ms where OpenSSL prefers P-384. So every message, also of a peer, waited for one, and a greeting takes several turns.
A peer that called had no better place than a reader.

**Fix.** Key exchanges run on a thread of their own, in `HandshakeQueue`. Whoever has the cluster's private key offers the ALPN protocol `comove-node`, and goes first.
That mark is not authenticated, and decides nothing but the order. Within each kind the newest still goes first, and those that have hung up are dropped.

**Not chosen.** A bound on the handshakes' share of the loop: a single one takes nearly the 15 ms of a leader's shortest patience.
A queue of sockets in the listener: it cannot order callers whose hello is yet to come. A cheaper group: that is for the host's OpenSSL settings to say.

**That was not enough.** The first test, in which the gateway gets a twentieth of a core, passed on a quiet machine and then failed in CI. A model found three more causes, all in accepting the crowd.
The figures are of fresh clusters with 300 readers, at a load of 55 to 110 on 32 cores. `status` waits for 1.5 s, and took 0.4 s without readers.

| Cause | Fix | `status` then took | The loop's processor time |
|---|---|--:|--:|
| | | Over 1.5 s in 7 of 8 | 35 to 51 ms |
| Each caller got OpenSSL's state and buffers at once. | They are made when its turn comes. | 0.9 to 1.4 s | 19 to 26 ms |
| Linux doubles its table of descriptors as it fills, and with threads that waits for 20 to 30 ms each time. This is also longer than a leader's patience. | `reserve_sockets` grows it at the start. | 0.4 to 1.0 s, and up to 1.65 s at the highest load | The same |
| A node's call stood behind the readers in the kernel's queue, and setting up each takes about 45 µs. | The listener peeks at 64 callers in a turn, and sets up one. Those with a client's hello go last. | 0.2 to 0.9 s | 8 to 17 ms |

The unchanged test failed 4 runs of 18 before the last fix, and none of 60 after it, at a load of about 100. Held to one shared core it failed 1 of 24, with `no quorum` and not `silent`.

**What did not help.** Accepting 32 callers in a turn, and setting up each at once, changed nothing.

**3,000 callers at once** took 316 MB, and about 95 MB after the first of these fixes. Each still holds a descriptor, as it will once it is admitted. Closing those that are pushed out at once gave 1,088 descriptors,
and was undone: by reading, they would call again six times as often, and push out a node before its greeting.

**Tests.** `test_order_of_callers.py`, in which 151 of 300 readers were greeted before the node, and now 4 to 8. Also `CrowdedListener.*`, which now goes by the order in which callers get their answers.
For the later causes there are `SpendsNoStateOfTlsOnACallerUntilItsTurnHasCome`, `OpenFiles.*` and `Backlog.*`.

**Cost.** A thread on each secured node, and two wake-ups for each caller. About 128 KB of the kernel's memory for each node, and up to 512 more descriptors in a crowd.

**A bug of the last fix.** A model tester found that a node which had overtaken 1,024 readers was then the oldest stranger, and that they pushed it out: `status` said `down` in 6 runs of 6, if it was paused for 0.3 s. A caller now overtakes at most 512. The tester's script then passes with 100 later callers, and still fails with 600, where 0.6.0 said `silent`. The project has no test of it.
