# `watch` synced its position, and not its output

**Found by** a model that read release 0.8.0. It was not seen.

**Cause.** After a power cut, the position could be ahead of a file that the output had gone to.

**Fix.** The output is synced first.

**Cost.** One more sync, five times a second. **Test.** None, since no test here can cut the power under a command.
