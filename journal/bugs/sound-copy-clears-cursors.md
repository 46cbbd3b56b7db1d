# A restore voided every cursor though another folder had what one lacked

**Found by.** A model, as a tester.

**How it showed.** Two folders of five were left, one with a bad block. `found` said that entries were lost, and a resuming producer stored all again.

**Cause.** A gateway reported only *that* it was damaged, and any one such report counted as a loss.

**Fix.** A gateway reports which entries it lacks and which it has sound, and entries are lost only if no folder has them. An uncommitted end counts
only in the folder that goes furthest. Damage is reported by whole segments, so two folders that are damaged at different places of overlapping
segments still count as a loss. That errs towards asking a person.

**Cost.** None. The report is not stored.

**Test.** `WhatOneFolderLacksIsLostOnlyIfNoOtherHasIt` in `tests/sim/log/backup_test.cpp`.
