# A twin could not return over a repeated hour that it had stored

**Found by** a model tester, in [the fix for that hour](follower-silent-through-an-hour.md).

**It showed.** A twin stored a row of the first pass live, and its source had none in the second. Run again, it failed at that row. `--after` helped for one run only.
A follower whose only row before the hour had no price was told that it started in the hour. 0.6.0 read all of these.

**Cause.** A row was known as sent only by the floor, and a twin's floor is that from before its name. The bookmark's `after` was not asked. A stream began with its first quote, and not with its first time.

**Fix.** A twin passes a row whose number is stored. The bookmark's `after` counts too. The first block is read before it is known to be the bookmark's, so a run that relied on that in vain fails before it sends anything.

**Not chosen.** The line's time. Heartbeats move it through a silent first pass, so a restart would store the second an hour early.

**Cost.** None was measured.

**Tests.** `test_a_twin_returns_over_the_first_pass_that_it_stored` and the two after it in `tests/e2e/test_followed_times.py`, and `RepeatedHour.NorDoesTheRowBeforeTheHour`.
