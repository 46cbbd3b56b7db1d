# Python results dropped `disputed`

**Found by.** Model testers of release 0.4.0 (suspects).

**It showed.** A contradicted group looked true.

**Cause.** The classes had no such field.

**Fix.** `Groups` and `Graph` have it, and a frame gets a column if any group is.

**Test.** `python/tests/test_subscriber_turns.py`.

**Cost.** None.
