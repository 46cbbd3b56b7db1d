# Daily bars from before 1970 land on one day

**Found by** a model that tried the list of suspects.

**How it showed.** With `--time-unit s` they were refused as repeats, and `--repeats` threw them away.

**Cause.** Earlier dates were moved to the epoch, which that flag makes a valid time.

**Fix.** They stay before it, and are skipped and counted. A version cannot be negative.

**Test.** `Cuts.DatesBefore1970AreCountedAndDoNotLandOnItsFirstDay`.
