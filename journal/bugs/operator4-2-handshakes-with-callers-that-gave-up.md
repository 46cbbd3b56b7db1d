# A secured cluster with hundreds of readers never came back from a restart

**Found by** a model that tested the operator's tools. It had been a lead: gateways with TLS that stayed `silent` for a minute on a busy machine.

**How it showed.** With 600 readers, all gateways stayed `silent` after a restart, with full listen queues and no leader.

**Cause.** A node made its TLS handshakes in the order of the queue. A caller gives up after 1.5 s and calls again. Once the queue was longer than that, every handshake was with a caller
that had gone, and the gateways' own peers stood in the same queue.

**A wrong guess.** The lead first showed only on gateways that got a sixtieth of a core, and was put down to starvation. That only makes a few callers enough.

**Fix.** A node with TLS empties the queue, and greets the newest caller first, one in each turn of its loop. It drops those that have hung up. So nearly every handshake ends in a link, and the crowd shrinks.
Dropping only those that have hung up would not do: a link that is given up lingers for a second, so the head of the queue would still be of no use.

**Test.** `tests/unit/system/crowded_listener_test.cpp`.

**Cost.** The handshakes still take the node's loop, about 13 ms for each reader where OpenSSL prefers P-384, and the gateways' peers have no better place than readers. With 600 readers and
a tenth of a core for each gateway, the cluster was `ready` after 76 s. Up to 1,024 more descriptors. Beyond that many waiting callers, the oldest is closed and calls again.
[A later fix](crowd-silenced-gateways.md) took them off the loop.
