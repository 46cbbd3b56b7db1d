# A copy of a file's start still gave rows twice

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** A folder stored 21 quotes for 20 if the copy stopped within a row's last cell, and 30 if lines ended in CR.

**Cause.** The longer file was read from the torn line, which the copy had given. Files were compared by lines that end in LF.

**Fix.** The torn line is passed over if it gave the whole one's quotes. If it gave others, that is an error that names the copy. `LineReader` knows CR.

**Cost.** None.

**Test.** `OneThatStopsWithinARowGivesThatRowOnceOrIsRefused` and the next, in `tests/unit/files/copies_test.cpp`.
