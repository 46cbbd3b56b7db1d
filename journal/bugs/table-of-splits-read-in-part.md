# A table of splits ignored `--zone`, and all but the first file of an archive

**Found by** a model that tested the files of other programs. A split at Tokyo's midnight, stored in UTC, counted a day before its bar. A ratio of 1.1 made two false moves, with exit 0.

**Cause.** The table had its own rule for dates, and opened one member.

**Fix.** It uses the calendar of the bars, with its question about an eastern midnight. Every member is read, and one with dated rows and other headings stops the job.

**Tests.** `ATablesTimesInUtcAreDatedAsBarsAre` and `EveryTableOfAnArchiveCounts`, in `tests/unit/files/splits_test.cpp`.
