# The fault campaign `views` finds results over 2 s old and unmarked (open)

**Found by** the full CI, at commit `4b5ff1a`. The campaign had passed once on an earlier commit.

**How it showed.** In "the cluster restarts with one gateway late", 20 results on the recorder's bare screens were read 2.1 s
or more after their close, and not marked late.

**Cause.** Not established. Both publishers wrote them at an age of about 1,475 ms, and `watch` had the same version at that
moment. All the bare screens had theirs from 0.73 s later on, in one burst. That points to a stall of the recorder's one event
loop, while it dials its screens again. It could also be the new connections' TCP. No run has told the two apart.

**Fix.** None yet. If it is the recorder, it should take each message's time from the kernel, with the same limits.

**Test.** `test_every_promise_is_kept[views]`, now and then.
