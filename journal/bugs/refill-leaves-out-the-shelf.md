# A refill leaves out the quotes before a hole (open)

**Found by** a tester (a model), on real processes.

**How it showed.** A log was restored from a backup that lacked one sealed segment. Then each gateway in turn started on an empty folder, and all were `ready` in between. The sound quotes before the hole were gone.

**Cause.** A follower starts afresh after a hole, and shelves what it had copied as `earlier-*`. It is only sent what its leader has as `segment-*`. Once the restore's source has been emptied, nobody offers the earlier part.

**Not fixed.** It was found too late for an attempt. The repairer could fetch a peer's shelved segments, as it fetches older ones, and a gateway should not be `ready` until it has them.

**Test.** `SecondRestore.IsNotNeededToKeepWhatCameBeforeTheLossThroughRefills` is expected to fail.
