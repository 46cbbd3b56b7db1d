# Bars a step apart, and one market's long holiday

**Found by** a model that tried the list of suspects.

**How it showed.** Bars stamped at their end beside bars stamped at their start gave -0.04 for 0.78. A market that was shut for 11 days beside an open one lost its reopening return.

**Cause.** Only headings told of the stamps. A holiday is forgiven only if all instruments keep it.

**Fix.** `ShiftCheck` stops where one symbol's hours are all a bar after another's, and its moves come a bar later too, beyond chance. Counting only the directions of moves was too weak for 35 bars, so it correlates capped moves. Moves over a night hid the first case, as they agree at either lag, and are left out.

**Test.** Three in `tests/e2e/test_unlike_bars.py`, one of them of sound files.

**The holiday.** The rows cannot tell one from a halt, after which a return is 0 by definition. A first attempt only named the `--max-gap` that keeps it. But the default was wrong: at a step of a day, 10 steps are about seven trading days, and a lunar new year can be longer. It is now 15 at that step, which spans bars 14 days apart. Forgiving names that stop and resume together was passed over, as it fails for one index in a table of others. Test: `test_one_markets_long_holiday_is_no_gap`. A halt of 9 to 13 days now makes a return, in new logs and in replays of files.

**Not fixed.** Shifted bars of unrelated instruments, or of daily bars, still go unseen.
