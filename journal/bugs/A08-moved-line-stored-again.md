# A line that moved to a site was stored again

**Found by.** A model reviewer of release 0.4.0.

**It showed.** After `sites add` took over a line, `feed --follow` stored its whole file again.

**Cause.** A cursor stayed in the log that stored it.

**Fix.** Before a new run starts, its log asks the others that may have the line (`sites/handover`). One that has a cursor ends its own run, and answers once that is committed. The newest cursor wins. Twins that have numbers in another log are refused.

**Test.** `tests/sim/sites/moving_test.cpp`, `tests/e2e/test_moving_lines.py`.

**Cost.** A new run of a line that another log has had waits for a round trip, and for up to 5 s if that log does not answer.

At first a site asked about every new run. An existing test showed what that costs: just after a cut, a new line waited for seconds. The main log now tells each site which lines are worth asking about.

## Second attempt: wait for the log that has the cursor

Each log now tells the others which of its lines have a cursor or twins. A run waits, for as long as it takes, for a silent log that was last
known to have those. It does not if its own log holds the line: that has a cursor, and has not given it away since (`moved`), and no other
log could have started the line without asking. So a site that is cut off still restarts its own lines and opens new ones. `retire site.NAME` ends
the wait for a lost site. A site also says when lines have lost their places there, and is then asked about every new run.

**Test.** `ItWaitsForTheLogThatHasItsCursor`, `OnceItHasMovedItsOldLogIsNotWaitedFor` and `ItsCursorFollowsItAfterItHasLostItsPlace`.

**Cost.** A line with a cursor cannot leave a dead site until that is retired.

**Still open.** A log cannot wait for what it has not heard of: a line that opened behind the cut, or any line at a site that has restarted behind
it. To close that, a site that is cut off would have to refuse every new line.

## Found in the first fix, by models that tested it

| Find | Showed | Cause | Fix |
|---|---|---|---|
| core2-1 | The window in which a line moved was sealed on a part of its quotes, unnamed | The old log ended the line, and an end passes the last window | A line that is taken over passes nothing more, and is waited for half a second, until its new log has told of it |
| core2-2 | A line without a cursor was not fenced, was stored twice, and stayed missing | Only a line with a cursor was given up | Every line is |
| core2-4 | A line that left a site with a backlog was stored again | The answer waited behind the prices for over 500 ms | The wait above. It lasts as long as the backlog. |
| operator2-2 | A line that moved back after the upgrade took the older cursor | Checkpoints of 0.4.0 do not date a cursor, nor list runs of twins | The line's last arrival dates it, and the run's own number shows twins |

Their tests are in `tests/sim/sites/moving_test.cpp` and `tests/unit/gateway/lines_test.cpp`.

A site that was retired is no longer asked, which had cost each new run half a second and a false warning (operator2-8, core2-9).
