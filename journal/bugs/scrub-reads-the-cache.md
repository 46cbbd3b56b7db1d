# The scrub read the page cache, and not the medium

**Found by** a model that read the code.

**How it showed.** On a machine with memory to spare, a file that the scrub kept warm could rot unseen until a reboot. The check before a replacement vouched for such files too.

**Fix.** The scrub drops each file from the cache when it comes to its start, with `posix_fadvise`. So does each load of a vote or checkpoint. `O_DIRECT` needs aligned reads,
and some file systems refuse it. Dropping only each read's range would miss pages in folios that reach beyond it.

**Test.** `tests/sim/log/scrub_test.cpp`, on a simulated disk whose damage lies beneath its cache.

**Cost.** The scrub's reads now reach the disk for a log of any size, as they did for one that is larger than memory.
