# Python used a token that every user could read

**Found by.** Model testers of release 0.4.0 (security).

**It showed.** The C++ programs refuse it.

**Cause.** It had no check.

**Fix.** It has the same one.

**Test.** `python/tests/test_credentials.py`.

**Cost.** Such a file must be given `chmod o=`.
