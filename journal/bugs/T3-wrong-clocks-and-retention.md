# A wrong clock could make retention delete at once

**Found by** a model that fixed the log, while it tried the leads on retention under shifted clocks.

**How it showed.** In the simulator, a single gateway with a limit of three days had its clock jump by a year. It sealed a segment and was
restarted, seconds after the jump, and deleted all its older files. A jump shortly before the end of the first hour after a long stop
was believed at once too.

**Cause.** A start was doubted only if it was far from the newest file, which the wrong clock had stamped. And while a start was doubted, jumps went unseen.

**Fix.** Stamps that follow a leap count only once they span an hour. A jump during the wait starts it again.

**Tests.** `tests/sim/log/wrong_clocks_test.cpp`.

**Cost.** After a stop of over two hours, a restart within the first hour of work puts off deletion by age for another hour.

## A wrong stamp in copied history

The lead was that one gateway's wrong stamps spread to those that copy its history. They do, but that deleted nothing in
`OfOneReplicaCostNoHistoryToOneThatCopiesItsFiles`. Files go oldest first, so a wrong stamp counts only once all before it have expired,
and the file goes early by no more than the time for which its writer did not know the cluster's clock.

Not tried: a gateway whose very oldest files have wrong stamps, which release 0.4.0 could write. The copies would expire as its own do, and the third gateway's would stay.
