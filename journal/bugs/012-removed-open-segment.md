# Quotes were acknowledged into a removed file

**Found by.** A model that tested the log.

**How it showed.** A lone gateway's open segment was removed while it ran. It stayed `ready` and acknowledged
quotes, which were gone after a restart.

**Cause.** It wrote through its descriptor, and never looked at the name again.

**Fix.** Before and after each batch, and every 5 s, each open segment must be at its name and no shorter than
it was written. Otherwise the batch fails, and the next one writes the file anew from memory.

**Test.** `AnOpenSegmentThatIsRemovedOrCutShortIsWrittenAgain` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** Six calls of `stat` for each sync.
