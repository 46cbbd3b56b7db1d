# A site that was back was left out of the next long step too

**Found by.** A model that tested sealing.

**How it showed.** At a step of 10 s, a whole further step of its quotes was late.

**Cause.** The lag of `site.NAME` was that of its last part.

**Fix.** A pulse says whether one of the site's lines is timely.

**Test.** `ASiteThatIsBackIsWaitedForAtTheNextCloseOfALongStep` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
