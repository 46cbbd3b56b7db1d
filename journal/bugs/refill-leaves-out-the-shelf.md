# A refill leaves out the quotes before a hole

**Found by** a tester (a model), on real processes.

**How it showed.** A log was restored from a backup that lacked one sealed segment. Then each gateway in turn started on an empty folder, and all were `ready` in between. The sound quotes before the hole were gone.

**Cause.** A follower starts afresh after a hole, and shelves what it had copied as `earlier-*`. It is only sent what its leader has as `segment-*`. Once the restore's source has been emptied, nobody offers the earlier part.

The same went for the sound entries that follow a damaged one in its segment. And `gateways replace` refused a gateway with a shelf, unless another had all of it as `segment-*`.

**Fix.** Each answer to a poll lists the sound entries that the gateway has before its last hole (`LogHoldings.earlier`). The repairer copies those that it lacks to the shelf,
and the gateway is `copying history` until none is left. Replacing compares these lists.

- Asking every peer for every hole in passes, as for history, was considered. It needs a record of what was asked in vain, and `ready` would flap with each pass. The lists need no state.
- A copy counts as new while its history keeps its age, so the history can expire first. That used to hide the whole shelf, and now hides only the part before the history.
- What the peers' limits drop before it is copied would stay owed, and a restore would call it lost. So a gateway owes no more than its peers do, if none has a tighter limit.

**Cost.** Two fields between gateways. A refill of a log with holes takes longer, and waits for an absent voter that was last known to have more.
A gateway without limits now also copies what a peer has shelved after a long outage.

**Tests.** `SecondRestore.IsNotNeededToKeepWhatCameBeforeTheLossThroughRefills`, and `tests/sim/log/holes_test.cpp`, which has seeds with power cuts and a sabotage.
