# A backup of an abandoned history was taken for the log

**Found by** a model that tested the operator's commands.

**How it showed.** After a restore, a later backup was used as one gateway's disk, or to seed a newcomer. Exports lacked
acknowledged quotes and had dropped ones, with exit 0. Once that gateway led, the sound ones exited at every start.

**Cause.** A restored log went on in the backup's terms, so a term and an index named different entries in the two
histories. And a follower skipped all that the leader sent below its own commit index, unseen.

**Fix.** Gateways that start with no leader among them jump to a new era of terms, drawn from the clock and by chance.
Every restore passes through such a start, whoever makes it. Each gateway knows where its eras start, from its checkpoint and
its entries. `Vetting` compares that with the leader's first message, and with the answers at the gate. A folder that differs in
what it holds for committed is marked, the role starts again, and the files are set aside. Until it has been compared, a gateway
takes no part in repairs.

| Option | Against |
|---|---|
| A `restore` command that stamps the folder | Restores are made with `cp`, and with snapshots. |
| A random mark in each entry, beside the term | libraft compares terms alone, so every rule of matching and voting would need a twin outside it. |
| A random jump at every election | It changes how rivals meet, which failover is tuned around. |
| Eras by chance alone | An abandoned disk would win half of the elections that follow a start of all. With the clock, only a wrong clock leaves that to the answers at the gate. |

**Tests.** `tests/sim/log/restore_test.cpp`, with random restores of older and abandoned backups at wrong clocks, and a
sabotage test. `python/tests/test_restores.py` has real processes.

**Cost.** Terms have 19 digits. A checkpoint grows by about 14 bytes for each start of all gateways, up to 1,024 of them. A folder
that is set aside keeps its room until somebody deletes it.

**What went wrong.** libraft prints the first and last terms of the entries that it starts with into a buffer of 64 bytes, and
long terms overflowed it. It is now started with small ones, and given the true ones afterwards.

**Not done.** Histories that parted under 0.4.0 or before have the same era, and are told apart only if the abandoned one is
the longer. Changes of gateways in the abandoned history have [a file of their own](operator2-3-undone-change-of-gateways.md).
