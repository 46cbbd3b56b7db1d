# Once a file had been followed, every later `feed` of it failed

**Found by** a model that tested fixes. The check for jumped versions caused it. It was never released.

**How it showed.** Each night's rows were stored and had results, and `feed` exited 1 for versions that a follower had skipped long before.

**Cause.** The check began at the first quote that was read.

**Fix.** A run fails for the versions from the first quote that it sends, and warns of earlier ones. One that has nothing to send still answers for the whole file.

**Test.** `test_feed_names_the_versions_of_a_stored_file_that_were_jumped_over`.
