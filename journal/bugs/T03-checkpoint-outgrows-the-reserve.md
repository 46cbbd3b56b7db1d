# A large checkpoint did not fit the disk's reserve

**Found by** a model that read the log's code.

**How it showed.** On a full disk no checkpoint could be saved. Retention cannot drop what no checkpoint covers.
The first test passed without the fix, as its older segments were covered and made room.

**Cause.** The reserve was 64 MiB, whatever the checkpoint's size.

**Fix.** It is at least 32 MiB and twice the latest checkpoint, since that and the spare may be written at once.

**Test.** `AFullDiskHasRoomLeftForALargeCheckpoint` in `tests/sim/log/upkeep_test.cpp`.

**Cost.** With a checkpoint of over 16 MiB, a disk counts as full sooner.
