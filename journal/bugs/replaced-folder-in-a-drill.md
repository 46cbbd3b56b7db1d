# A replaced gateway's folder under a file of one gateway sent callers to the original

**Found by** a model tester, on real processes. 0.6.0 does it too.

**How it showed.** A replaced gateway's machine was used for a drill, with its own folder and a file that listed only itself. `feed` with that file stored its quote in the original log.

**Cause.** The folder ran at the address where it had last run, so it told callers of the roster, as a replaced gateway with its old file should.

**Fix.** A file of one gateway is not the old file of a log of several, so under it the address does not count.

**Test.** `RestoredRoster.NorIsAChangedOneByAReplacedFolderUnderAFileOfOneGateway`.
