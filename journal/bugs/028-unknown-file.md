# An unreadable stranger in the folder stopped a gateway

**Found by.** A model that tested the log.

**How it showed.** A private `vote.bak` that root had left made the gateway exit at every start.

**Cause.** Opening the folder synced every file in it.

**Fix.** Files that may not be read are skipped. A `vote` or `checkpoint` that cannot be opened still stops
the start, so that it is not taken for damage and written over.

**Test.** `tests/unit/system/folder_strangers_test.cpp`.

**Cost.** None that was seen.
