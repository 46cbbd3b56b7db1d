# A twin ended with all acknowledged after a restore had dropped some

**Found by** a model that tested security.

**Cause.** A client saw a loss only as a receipt for less than it had, and another twin had taken the line past the lost numbers.

**Fix.** A twin's receipt has the log's place, which is an [era](001-abandoned-backup-taken-for-the-log.md) and an index. The twin
gives it back when it opens the line again, and is refused if the log no longer has it.

**Tests.** The two tests of twins in `python/tests/test_restores.py`.

**Cost.** Up to 20 bytes in a twin's receipt. A slow twin may be stopped for quotes that another had stored before the backup.
0.4.0's clients give no place, and still do not notice.
