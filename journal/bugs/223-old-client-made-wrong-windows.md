# An old client made wrong windows, and cleared settings

**Found by** a model that tested real processes.

**How it showed.** `export graph` and `replay --stored-returns` of 0.5.0 gave other digests than the cluster, with exit code 0. Its `settings --apply` set `list_reach` back to 0.

**Cause.** Records state their format, but steps are served without their records, and settings are replaced whole. Neither said what the other side has to know.

**Fix.** `wire::kRules` numbers the meaning of steps and settings. A caller states it in its `Hello`, and with less is refused ranges of steps, following steps and proposing settings. A tape refuses a step of later rules. A single step is still served, since old followers of results use it to see that the log is the same.

**Cost.** Programs up to 0.6.0 must be upgraded to export graphs, replay stored returns or apply settings. One that speaks the protocol itself must set `rules`.

**Test.** `OlderProgram.IsGivenNoStepsAndChangesNoSettings` in `tests/sim/gateway/read_test.cpp`.

**Passed over.** Refusing only the steps that an old reader gets wrong: whether it does depends on earlier changes of reach, and for 0.6.0 on the view that it has in mind.
