# A full disk beside a dead gateway made a restart stop the log

**Found by.** A model tester of release 0.6.0.

**It showed.** One of five gateways was dead, and another's disk was full. After a restart of the leader nothing was acknowledged. With both dead the log went on.

**Cause.** Any gateway that answered was taken for one that could help to elect a leader, so nobody was excused.

**Fix.** An answer says whether the gateway can store. Only one that can, and is past the gate, counts as sound.

**Test.** `tests/sim/log/excuse_test.cpp`, `OneWhoseDiskIsFullIsExcusedWithOneThatIsDead`, and the second sabotage in `progress_test.cpp`.

**Cost.** A gateway with zones checks its room twice a second. A disk that hangs counts as sound for 5 s.

The first fix had no such check. A gateway that was sent no entries noticed its full disk only after 5 s, and a restart in that time stopped the log.
The simulator found that in 5 of its first 2,000 new seeds.
