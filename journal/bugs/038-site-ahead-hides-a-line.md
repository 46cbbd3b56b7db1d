# A site that had sealed ahead hid a whole line

**Found by.** A model that tested sealing.

**How it showed.** 59 of 60 results lacked a line whose quotes were acknowledged before the first seal, and
none named it.

**Cause.** Quotes that were late at a site were reported only with the site's next version.

**Fix.** Pulses and parts say from which version on a line's late quotes are lacking, and the main log names
the line as missing in each of those that it has yet to seal.

**Test.** `ALineThatIsLateAtASiteThatIsAheadIsNamed` in `tests/sim/sites/distance_test.cpp`.

**Cost.** The quotes are named, and still count late, where one log would have counted them in time.

**Also.** Holding a site's seals back until the main log wants them would cost a round trip for each version
of history, and a site that is cut off or full must seal anyway.
