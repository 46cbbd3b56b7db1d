# With the judges down, a large file at a site stopped live quotes for good

**Found by.** A model that tested the core.

**How it showed.** The main log stayed at the file's 24th version, and acknowledged nothing more of a live line.

**Cause.** The full book kept it from reading the site, whose last word was that the file was still being sent.

**Fix.** A site that is not being read no longer renews the wait for its results. Its producer names the versions that are given up.

**Test.** `ResultsThatASiteAsksForDoNotKeepALiveLineFromBeingRead` in `tests/sim/sites/backlogs_test.cpp`.

**Cost.** The live line waits 35 s for each 32,768 versions of the file.
