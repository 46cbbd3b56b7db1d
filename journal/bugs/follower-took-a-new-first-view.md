# A follower took a new first view for a restore

**Found by** a tester (a model) of release 0.8.0. It called its whole record void, and went on with the other view.

**Cause.** The stream kept its view, while history was asked with no name.

**Fix.** History is always asked by name, and the position keeps the name.

**Cost.** None. **Test.** `python/tests/test_places_of_followers.py`.
