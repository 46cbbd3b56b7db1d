# No `rewound` came after a restore

**Found by** a model that tested the screen.

**Cause.** Only a publisher that ran through the loss could know of it, and a restore restarts every machine.

**Fix.** The stream's settings have `log`, made of the log's identity and [era](001-abandoned-backup-taken-for-the-log.md). A
screen that reconnects and finds another forgets what it has read. The server cannot decide this itself, since `after` does not
say which history a version was of.

**Test.** `test_a_restarted_publisher_shows_its_screens_that_there_was_a_restore`.

**Cost.** A screen also reads its history again after a plain restart of all gateways.
