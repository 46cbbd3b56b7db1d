# `feed` hears only of the losses of the line's present log

**Found by.** A model, by reading. Another reproduced it.

**How it showed.** A single gateway lost a file's quotes to damage, and `feed` of that file exited 1. After the line had moved to a site, it exited 0.
By reading, a move to a log that has had an older loss gives the opposite, a false exit 1.

**Cause.** A bookmark holds the number of losses of the log that stored it, and is compared with that of whichever log has the line.

**Open.** Three fixes were weighed, and none was built:

- Adding up all logs' losses fails every file for one log's damage, and needs every log to answer.
- Tagging the number with its log ends the false exit, but misses a loss that is noticed today, when a line comes back to the log that had it.
- An exact check needs each file's bookmark to list the logs that hold its rows, and `feed` to ask each. That lengthens every bookmark, of which a cursor holds only about 40.

It takes a log of one gateway, damage and a move together.

**Test.** `tests/bugs/test_moved_losses.py`, expected to fail.
