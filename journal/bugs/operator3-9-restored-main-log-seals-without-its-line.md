# A restored main log sealed a site's resent versions without its own line, and named nothing

**Found by.** A model that tested the operator's tools.

**How it showed.** Two declared lines, one at a site, had ended before a backup and run again after it. After the restore, 40 of 60 results lacked the main log's line.

**Cause.** The site resends at once. To the main log its own line had ended, and nothing said that it had run since.

**Fix.** A site logs the starts of other logs' lines that have cursors or twins, and recounts them ahead of its parts. A declared line whose start the main log has forgotten gets a
run without a producer, so it is missing until it restarts or is retired.

**Test.** `RestoredMainLog` in `tests/sim/sites/restored_lines_test.cpp`.

**Cost.** One message whenever a site's gateway links to a leader. The results name the line and still lack its quotes, unless it starts within 5 s. A line that is not declared, or has no cursor, is not named.

## Found in that fix (fixesJ-4)

A model showed that a line which had moved to the main log after the backup was passed over, since the restored log had no run of it. It is named too now.
The test is `NamesOneThatHadComeToItSinceTheBackup`.
