# A split that was given up undid its correction

**Found by** a tester (a model), on real processes.

**How it showed.** A proxy held up `comove split X 1:4`, which was ended. `4:1` was confirmed. Then the first request arrived, and the log had 1:4.

**Cause.** The leader replaced whatever it had, and stamped the ratio on arrival. A site took a copy with an older stamp in the same way.

**Fix.** A request carries the stamp that it replaces, and any log refuses it if its own is later. The refusal gives that stamp, and a command that still runs asks again with it. A repeat of the present ratio gets a new stamp.

**Cost.** A correction takes two requests, and a repeat writes a record. A request without a stamp, as from 0.6.0, is unconditional as before.

**Test.** `test_a_split_does_not_undo_its_correction` and `SplitOfTwoLogs.ARequestThatWasHeldUpUndoesNoLaterOneInEitherLog`.
