# A busy subscriber never said that a view had stopped

**Found by** a model that tested real processes. Forty views kept the loop busy, and one was dropped.

**Cause.** A publisher says `stale` once. That is passed over while the last result is fresh, and was looked at again only when no message came for 0.1 s.

**Fix.** Every view is checked ten times a second however busy the loop is. While it is behind, only the publishers' word counts, as silence may just be messages that are unread.

**Test.** `test_a_view_that_stops_is_called_stale_while_others_keep_the_caller_busy`.

**Cost.** Ten checks of each view a second.
