# Three kinds of sound file are refused

**Found by** a model that tested the reader's new checks, which caused it. It was never released.

| Refused | Cause | Fix |
|---|---|---|
| An export with many crossed or one-sided quotes | The checks for wrong columns ran on it | They pass over exports |
| One print 30 to 60 minutes late at a weekend | The check for the end of summer time saw only the weekday | It needs a night in spring or autumn, no named zone, and rows that were in order so far |
| Trades whose aggressor is 0 or 1, `At Bid` or 买 | Only listed words excused a bounce | A heading such as `aggressor` excuses any label, and `side` a digit. The list has four more words |

**Test.** The last four in `tests/e2e/test_sound_files.py`.

**Cost.** A server's clock that turns back by day goes unseen, as in 0.4.0.

**Second attempt.** Both of these were still refused.

- A late print in such a night. The step back alone was judged. Now what follows is: after late prints a symbol's time leaps back to where it was, and a clock that was turned back walks there.
- Digits under a heading that says nothing. They are now taken for the aggressor, within the same bound of 1% a move, unless nine rows in ten have one of them. Without that exception a block trade of kind 7 went unseen, which an existing test showed.

Two venues' trades under codes and a heading that is no venue's have the same bytes as a bounce, and were read as one series, as in 0.4.0.

**Undone in part.** The excuse for digits hid [two contracts](fixesF-2-digits-taken-for-a-bounce.md). Trades that bounce by many ticks under such a heading are asked about again.

The excuse for late prints also let a thin symbol's clock turn back unseen, as a model's review found. It now needs rows that are at most 5 minutes apart, before the step
back and across it. The test is `test_a_thin_symbols_clock_that_turns_back_is_refused`.

A symbol with a single row before the step back still passed. It now counts as thin until its time has moved, so a late print that is its second row in a block of such a night needs `--zone` or `--row-order`.
The test is `test_a_clock_that_turns_back_after_a_symbols_first_row_is_refused`.
