# `watch` of many views waited for ever

**Found by** a tester (a model) of the shelved work.

**How it showed.** Some views never got a result, so `watch --count 1` did not end.

**Cause.** It takes two connections for each view, and kept the shell's limit on open files, which is usually 1,024.

**Fix.** It raises the limit, as `screens` does, and stops with the cause if that is not enough.

**Test.** `test_watch_follows_more_views_than_a_shell_allows_open_files`.

**Cost.** None.
