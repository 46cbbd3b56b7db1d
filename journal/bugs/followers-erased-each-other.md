# Followers of two views erased each other's place

**Found by** a tester (a model) of release 0.8.0, with two threads on one position file.

**Cause.** Each read the file once, and wrote all of its own copy.

**Fix.** A writer locks the folder, reads the file again and changes only its own views.

**Cost.** A read and a lock for each save. **Test.** `python/tests/test_places_of_followers.py`.
