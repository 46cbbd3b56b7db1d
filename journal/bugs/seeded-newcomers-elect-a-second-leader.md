# Two newcomers on an old backup elected a second leader

**Found by** a model tester, on real processes. 0.6.0 does it too.

**How it showed.** One founder had been replaced. Two more newcomers started on a backup from before that, with a file that listed no founder.
They elected a leader beside the true log's. `status` exited with 0, and quotes that they acknowledged were lost.

**Cause.** A roster that was never changed, with a file that lists none of its addresses, is [read as a move](newcomer-takes-replacements-for-a-move.md).
The third gateway refused the two, and so counted as an empty disk.

**Fix.** A move is stored only once the gate has heard every listed gateway. If one of them shows the same log with a roster that was changed, in which a listed gateway has a seat, there was no move.
The gateway stores that roster and starts again. It then has no seat until `replace` gives it one, as with a later backup.

**What is left.** If every listed gateway starts on that backup or empty, they are a copy of the log, and nobody tells them otherwise.
So it is if the log has only been moved since the backup: its roster then looks like a guess, and [believing those was worse](wrong-file-in-a-move.md).

**Test.** `BackupOfAFounder.TwoNewcomersOnItDoNotTakeTheirFileForAMoveOfTheLog`. Both of the tester's cases pass on real processes.
