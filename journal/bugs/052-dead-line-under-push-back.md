# Under push-back one dead line held all windows

**Found by.** A model that put the cluster under stress.

**How it showed.** No version was sealed for as long as the load lasted.

**Cause.** Each push-back started every wait again.

**Fix.** It does so for each line by itself, and not for one that has no connection or has let its turns to be
read go by.

**Test.** `ProlongsNoWaitForALineThatIsGone` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** None.
