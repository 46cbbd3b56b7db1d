# One rotten object passed for an outage

**Found by** a model that tested the archive on a real MinIO.

**How it showed.** After one bit had flipped on its disk, nothing was named or mended, and the scrub stayed there for good. A rotten restore point stopped every restore.

**Cause.** Only a missing object or wrong bytes counted as damage, and such a store gives neither.

**Fix.** The store's layer decides, as [Telling damage from an outage](../damage-and-silence-in-a-store.md) describes.

**Test.** `tests/operations/test_failing_places.py`, with bits flipped on MinIO's disk, and `EIO` in a folder.
