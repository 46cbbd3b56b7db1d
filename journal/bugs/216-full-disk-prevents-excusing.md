# A full disk beside a dead gateway made a restart stop the log

**Found by.** A model tester of release 0.6.0.

**It showed.** One of five gateways was dead, and another's disk was full. After a restart of the leader nothing was acknowledged. With both dead the log went on.

**Cause.** Any gateway that answered was taken for one that could help to elect a leader, so nobody was excused.

**Fix.** An answer says whether the gateway can store. Only one that can, and is past the gate, counts as sound.

**Test.** `tests/sim/log/excuse_test.cpp`, `OneWhoseDiskIsFullIsExcusedWithOneThatIsDead`, and the second sabotage in `progress_test.cpp`.

**Cost.** None. An idle gateway notices a full disk only at its next check, within 5 s, and a disk that hangs counts as sound for as long.
