# Three kinds of sound file are refused

**Found by** a model that tested the reader's new checks, which caused it. It was never released.

| Refused | Cause | Fix |
|---|---|---|
| An export with many crossed or one-sided quotes | The checks for wrong columns ran on it | They pass over exports |
| One print 30 to 60 minutes late at a weekend | The check for the end of summer time saw only the weekday | It needs a night in spring or autumn, no named zone, and rows that were in order so far |
| Trades whose aggressor is 0 or 1, `At Bid` or 买 | Only listed words excused a bounce | A heading such as `aggressor` excuses any label, and `side` a digit. The list has four more words |

**Test.** The last four in `tests/e2e/test_sound_files.py`.

**Cost.** A server's clock that turns back by day goes unseen, as in 0.4.0.

**Left.** A late print in such a night needs `--zone`. Digits under a heading that says nothing need `--ignore-column`: they cannot be told from two venues. Both are in `tests/bugs/test_reading.py`.
