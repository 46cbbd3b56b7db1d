# A program's own cursor let a line mix traded and adjusted prices

**Found by** a model that read the project's notes. Two adjusted prices were followed by two traded ones, and their difference was stored as a move. It was a known issue of 0.8.0.

**Cause.** The kind was a note in the cursor, [to spare the log a field](../last-wrong-inputs.md#kinds-of-prices).

**Fix.** A batch states its kind. From format 8 the first that is stored goes into the line's floor, which outlasts runs, restores and the loss of the line's place, and the leader refuses the other kind.
The note stays for logs in format 7 and for clients of 0.8.0, and a client that finds only the note passes it on to the log.

**Tests.** `python/tests/test_mixed_prices.py`, and `KeepTheKindOfTheFirstPricesThatWereStored` in `tests/sim/gateway/floor_test.cpp`.

**Cost.** Two bytes in a batch. Nothing can know the kind of prices that were sent without one.
