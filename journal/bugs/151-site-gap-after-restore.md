# What a site no longer had after a restore went unnamed

**Found by.** A model that tried the other testers' leads.

**How it showed.** Windows after the gap differed from the quotes', and named nothing.

**Cause.** The site hid the gap by clearing the next part's `previous`.

**Fix.** That part says `follows_loss`, and steps name the site and its running lines while a window may reach
the gap.

**Test.** `WhatASiteCanNoLongerSendIsNamed` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.

**Second fix.** Versions that only the lost prices had were sealed as a range, whose cause was `no quotes`. A silence that overlaps such a
loss is now `lost`, and is told as `deleted`, or `not kept` on the stream. Some of its versions may really have been empty, which nobody
can know any more. The test is `ASilenceInWhichASitesPricesAreLostIsSaidToBe` in `tests/unit/gateway/gap_book_test.cpp`.

The simulator's test only sets `follows_loss` on the way. `tests/e2e/test_site_losses.py` restores a real main log after its site has dropped
a segment, and checks both the names and the cause.
