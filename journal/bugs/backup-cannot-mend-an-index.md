# A sound backup could not mend a lost index

**Found by** a model that tested the archive.

**How it showed.** `verify --mend-from` left 32 uploads unreadable, if the backup was begun after something had expired.

**Cause.** A backup builds its own tree, whose indexes then have other bytes.

**Fix.** The index is made again from the backup's leaves, and is stored if it has the hash that its parent names.

**Test.** `MendAnIndexOfAnArchiveThatHasExpired` in `tests/sim/archive/backup_test.cpp`.
