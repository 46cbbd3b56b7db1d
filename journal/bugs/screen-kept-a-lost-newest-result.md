# After a restore, an open screen kept the lost groups as the newest version

**Found by** a model tester. 0.6.0 did the same.

**How it showed.** A file was fed, the log was restored, and a corrected file with the same last version was fed. The page went on showing the first file's groups and exposure.

**Cause.** The page dropped its events and charts at a rewind, but kept the stream's last result, and showed it whenever the log's newest version had that number.

**Fix.** From a rewind until the stream's next result, the newest version is read from history, and the kept result is never taken for current again.

**Cost.** With a long step, a page stays stale after a restore until the next version.

**Test.** "after a restore the newest version is read from the log again" in `web/test/live.test.js`.
