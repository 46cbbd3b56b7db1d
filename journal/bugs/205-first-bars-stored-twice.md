# A growing file's first bars were stored twice

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Thirty-second bars of one time were stored at their start. The fuller file moved them to their end, and they were stored again.

**Cause.** The bookmark hashed times after a move whose length is inferred from the whole file, and the floor was compared with moved times.

**Fix.** The bookmark records the move under which it hashed, and a later run hashes likewise. For a bookmark of 0.6.0 both the present move and none are tried. A bar must also start after the floor. The first bars keep the time that they were given, and a warning says so.

**Cost.** Bars whose first one spans the floor now need a flag.

**Test.** `test_bars_are_known_again_once_their_file_shows_their_length` and the next, in `tests/e2e/test_owed_rows.py`.

**Tried and dropped.** Asking for `--bar-seconds` whenever bars have one time. That refuses snapshots that were read rightly.
