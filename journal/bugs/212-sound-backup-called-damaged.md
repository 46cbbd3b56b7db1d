# A sound backup was called damaged, and a producer then stored everything again

**Found by.** A model, as a tester.

**How it showed.** A retention limit had been set and lifted. `found` said that entries were lost and cleared every cursor, and a producer that
resumed from `stored_cursor()` stored its 1,000 quotes a second time.

**Causes.** Two. A gateway of several inferred why its log starts late from the limits of the moment. And a cleared cursor looked like none.

**Fix, first part.** Every gateway records in `retained` the first entry that it owes, before each drop. A follower that starts afresh takes the
leader's, so a gateway without limits that was refilled from thinned peers is sound too, and one refilled past damage is not. The opposite
mistake goes with it: a limit set after a segment went missing no longer hides that loss. For a folder of 0.6.0 it is worked out once, from the
recorded limits and from history files that reach up to the oldest segment.

One old case cannot be told: 0.6.0 deleted under `retention_bytes` alone, and overwrote its record when the limit was lifted. It counts as a loss.

**Fix, second part.** A voided cursor leaves a mark in the line's floor, and the gateway refuses that line's producers until `comove retire LINE
--cursor TEXT`. Refusing in the gateway covers old clients and bare sockets. `comove feed` is let in, since it goes by the floor and already asks
for a flag. An option of the Python client was rejected: it would stay in the program, and decide the next restore too. A plain `retire` does not
end the refusal, since an operator gives it for any line that is missing. A site's "gone" is kept in a cursor, and is no longer voided.

**Cost.** One small synced write for each dropped segment. After a restore with lost entries, each line with a cursor stops until a person acts.
New stored fields: `LogHoldings.first_owed` and `Floor.cursor_is_void`. Only records of format 6 set the second.

**Tests.** `tests/sim/log/backup_test.cpp`; `TellsOfAVoidCursorWhereverTheLineIsKeptUntilAnotherIsStored` in `tests/unit/gateway/lines_test.cpp`;
`test_a_producer_whose_cursor_is_void_is_refused_until_a_person_decides` in `tests/operations/test_lost_entries.py`.
