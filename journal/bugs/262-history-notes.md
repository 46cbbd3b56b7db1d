# Two moments of history were not explained, or wrongly

**Found by** a model tester of release 0.6.0, in Chromium.

A click on `broke up` opened an earlier time without a word. The first version of a file of minutes said "No price has moved for 5 h".

**Cause.** An event opens the last version that listed its group. The count of still steps includes the part of a window from before the first quote.

**Fix.** A note gives both times. If no step of the window has a move, the notice says just that.

**Cost.** None. **Test.** `test_a_break_up_and_a_first_version_say_what_is_on_show` in `tests/browser/test_history.py`.
