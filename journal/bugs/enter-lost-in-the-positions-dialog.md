# Enter did not accept a known layout if the feed's symbols came late

**Found by** a failure of `test_a_new_layout_is_confirmed_once_and_never_by_enter_alone` in CI, on an overloaded machine.

**Cause.** Until the symbols are known no row counts, so the dialog's button was disabled and could not take the focus.

**Fix.** The focus is set again when they first come.

**Test.** `test_enter_accepts_a_known_layout_that_was_opened_before_the_feeds_symbols_came` in `tests/browser/test_positions.py`.
