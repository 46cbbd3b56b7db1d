# A distant store kept a second copy of each upload for ever

**Found by** a model that tested the archive.

**How it showed.** At 0.25 s a request, nearly every upload was stored twice, and no limit deleted the second.

**Cause.** The next gateway stepped in after 10 s whatever a turn took, and the loser left its objects.

**Fix.** It waits twice as long as its own last turn took. A loser deletes its objects, but only once a later restore point is logged, since its own may be the newest. It forgets them if it restarts first.

**Test.** `ALosersUploadIsDeleted` in `tests/sim/archive/upkeep_test.cpp`.
