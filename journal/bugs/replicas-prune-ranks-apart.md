# A gateway that restarted pruned twins' ranks at another seal than its peers

**Found by** a model, [from reading](replicas-differ-after-a-restart.md). A test then showed it.

**How it showed.** Two books saved different bytes, if one had been loaded while quotes went back and forth between windows.

**Cause.** Pruning went by the count of open prices, and loading a book merges its repeats.

**Fix.** It goes by the counts of ranks and symbols alone.

**Cost.** While twins have a backlog of over two windows, each seal passes over the ranks once.

**Test.** `SavedBook.HasTheSameRanksOfTwinsWhetherOrNotItWasLoaded`. Its first form failed for a wrong reason: it compared `DebugString()`, which is an address in our messages.
