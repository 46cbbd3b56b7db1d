# A restart before the first election lost the sound end of a damaged backup

- **Found by** a tester (a model) of the fix for bug 140.
- **Showed:** a backup with one bad bit in its open segment, whose gateway restarted before the others were up, restored 300 of 1,200 quotes.
- **Cause:** the sound entries beyond the damage were only in memory, and in an `aside-*` file that nothing read.
- **Fix:** a gateway whose log ends before its checkpoint looks in those files for entries that lead up to the checkpoint's own.
- **Test:** `OnlyCopy.TheSoundEndOfADamagedBackupOutlastsRestartsBeforeTheFirstElection`.
- **Cost:** such a start reads the open segments that were set aside.
