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

**Still open.** A log cannot wait for what it has not heard of: a line that opened behind the cut, or has lost its place at a site that is silent.
To close that, one side of a cut would have to refuse every new line, since a line that is new and one that has just run on the other side look the same.

## Found in the first fix, by models that tested it

| Find | Showed | Cause | Fix |
|---|---|---|---|
| core2-1 | The window in which a line moved was sealed on a part of its quotes, unnamed | The old log ended the line, and an end passes the last window | A line that is taken over passes nothing more, and is waited for half a second, until its new log has told of it |
| core2-2 | A line without a cursor was not fenced, was stored twice, and stayed missing | Only a line with a cursor was given up | Every line is |
| core2-4 | A line that left a site with a backlog was stored again | The answer waited behind the prices for over 500 ms | The wait above. It lasts as long as the backlog. |
| operator2-2 | A line that moved back after the upgrade took the older cursor | Checkpoints of 0.4.0 do not date a cursor, nor list runs of twins | The line's last arrival dates it, and the run's own number shows twins |

Their tests are in `tests/sim/sites/moving_test.cpp` and `tests/unit/gateway/lines_test.cpp`.

A site that was retired is no longer asked, which had cost each new run half a second and a false warning (operator2-8, core2-9).

## Third attempt

Models found these, by reading the fix or by testing it. Each simulator test of the first five rows and of fixesE-2 to fixesE-4 was seen to fail first.

| Find | Showed | Cause | Fix |
|---|---|---|---|
| A8's rest | A site that restarted behind a cut stored a moved line again | It kept other logs' claims only in memory | It logs them when they change |
| A lead | Twins were stored again while their log was silent, if another run had followed them or another log had the cursor | Only a line's present run was claimed, and a cursor at hand ended every wait | The newest run of twins is claimed, and waited for by itself |
| A lead, and operator3-3 | An older cursor won after a move to a site whose clock is behind | Dates came from two clocks | A cursor is dated after the one that it replaces |
| A lead, and core3-5 | A question that had waited behind a site's backlog fenced a run that had started since | Questions had no date | One that is older than the line's run is ignored |
| A lead | A delayed feed that moved in a lull had quotes counted late | Only the cursor moved | The line's time and habits move too |
| A lead | Twins and cursors of 0.4.0 were not waited for | Its data has no claims | Any run of 0.4.0 may be one of twins, and any line of a site that has not been heard since may have a cursor |
| fixesE-2 | A line hung on a site that it had left long ago | Claims never end | Once the log that held the line has answered, no other's cursor is needed |
| fixesE-8 | So did a line that had lost its place at its own site | The same | A claim from before the log's own cursor is void |
| fixesE-3 | A line that moved and ended without a quote never got its last version | Its time did not move | It does, and the new log tells the others what the end has passed |
| fixesE-4 | Every later leader held its first version for 0.5 s | The wait ran from the leader's start | It runs from the move |
| core3-3, operator3-1, operator3-4 | A line ran in two logs for good, or was named missing in one | A log that was away, retired or restored had missed the question | Runs are dated, and the main log has the older of two given up |
| core3-4 | Versions that the new site had sealed before the line came named nothing | The old log had stopped naming it | The site names it from its time on |

Dropping the claim of a line that was given up would have been simpler for fixesE-2, but its cursor is nowhere else if the new run never starts.

**Tests.** `tests/sim/sites/moving_test.cpp` and `lulls_and_moves_test.cpp`, `tests/e2e/test_moving_lines.py`, and for 0.4.0's data `tests/unit/gateway/handover_test.cpp`.

**Cost.** A site logs a small record whenever a line with a cursor starts in another log. Of two runs that started on two sides of a cut, the clocks say which is older.

## Found in the third attempt, by a model that tested it

| Find | Showed | Fix |
|---|---|---|
| fixesG-1 | After the upgrade, a line without a cursor hung on a site that had been removed under 0.4.0 | Such a site is waited for only by a line that no other log has had |
| fixesG-2 | An old twin that started again in its old log fenced the line's new producer | It is refused, as in one log |
| fixesG-3 | A log took itself for a line's holder after `retire`, and voided a newer claim | Only claims from before the holder's start or cursor are void |
| fixesG-4 | A run that had ended, and was dated by a fast clock, fenced the only producer | An ended run that is dated in the future overtakes none |

Another model then tested those:

| Find | Showed | Fix |
|---|---|---|
| fixesJ-2 | Old twins that had been running at the move still fenced the new producer | Twins that come back ask without ending a run, and are refused if one is going on or a log is silent |
| fixesJ-3 | They were refused though the other run had ended | The same |
| fixesJ-5 | fixesG-4 came back once the clock reached the false date | A run is dated by its own line's starts. The newest start of any line stands in only for a missing answer. |

All seven have tests in `tests/sim/sites/moving_test.cpp`.

## A line that has lost its place, once more

For a line that opened behind the cut, no fix is possible, as argued above. One that has lost its place is different, since the main log once heard of it and could keep its claim.
That was weighed and not built. A site keeps the cursors of over 100,000 such lines, so a bounded list only moves the limit. Every claim is also sent to each site and logged there
whenever any changes, and a site that displaces lines changes them all the time. A filter of names would be small, but each false match holds a new line until the cut ends.
