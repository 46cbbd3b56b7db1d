# A lone twin's waits at its gaps added up

**Found by.** A model tester of release 0.4.0 (suspects).

**It showed.** It was 15 s behind after 10 s.

**Cause.** Each gap waited half a second anew.

**Fix.** After one wait in vain, the next gaps cost none.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `ALoneTwinThatLosesManyPacketsKeepsUp`.

**Cost.** None.
