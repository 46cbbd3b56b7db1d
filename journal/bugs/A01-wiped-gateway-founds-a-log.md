# A wiped gateway founded a second log

**Found by** a model reviewer of release 0.4.0.

**How it showed.** One gateway was grown to three. The first was wiped, and started with its old file before it heard the
others. It led a new log and acknowledged quotes, which were lost when it rejoined, or made exports differ by who led.

**Cause.** Founding needed no decision, and nothing told two logs of one cluster file apart.

**Fix.** A single empty gateway waits for `comove gateways found`. Every log has an identity, which gateways, nodes and
producers check. [Founding the log](../founding.md#one-empty-disk) has the design and the options that were dropped.

**Tests.** `tests/operations/test_founding.py`, `tests/sim/log/identity_test.cpp` and `tests/sim/cluster/growth_test.cpp`,
which has a sabotage test.

**Cost.** One command for a new log of one gateway, one more poll at a first start, and the file `roster`. Nodes must be
restarted after all gateways' folders are emptied.

**On the way.** The extra draws moved every simulator seed, which showed two faults of the product and a wrong test.
A surge that began late in a second counted as the usual load, and a follower gave up forwarding to a leader that had yet
to commit its first entry. Both are fixed. `GroupsFirst.AreCommittedBefore...` assumed that no graph reaches a judge before
its step, so its correlators are now 5 ms away.

A later sweep found a hang. One founder passed its gate and was wiped, the other two founded the log again, and a backup of
the first then held "another log" with no entry. Any disk without an entry now forgets the identity at a start, and callers
are told it only once an entry is committed.
