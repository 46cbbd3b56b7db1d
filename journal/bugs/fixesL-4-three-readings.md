# Three of the reader's new rules went too far

**Found by** a model that tested fixes, which caused them. They were never released.

| How it showed | Cause | Fix |
|---|---|---|
| Bids and asks as rows were one price beside `BidVolume,AskVolume` | [Those columns](clients4-3-sound-trades-refused.md) were no longer looked at | They are judged as a trade's side is, so rows in turn still stop it |
| A day's file with a value date that rolls was refused | [Any change of date](clients3-11-last-date-in-the-path.md) counted | The clock must start again with it |
| A few bars of a weekend's night, newest first, were refused | [A first row](fixesD-5-sound-files-refused.md) counted as thin | Not if the step back is of whole half hours |

**Tests.** `test_bids_and_asks_in_turn_are_not_trades`, `test_a_value_date_that_rolls_leaves_the_paths_date` and `test_a_few_bars_that_come_newest_first_are_no_change_of_clocks`.

**Cost.** Days whose clock never steps back go unseen under an unknown heading, and so does a clock that turns back by just half an hour after a symbol's first row.
