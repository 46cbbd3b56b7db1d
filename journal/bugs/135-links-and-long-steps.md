# Links and long steps went astray

**Found by.** A model that tested positions.

**How it showed.** A link to a coming version never opened it. `?at=0` blamed retention. A time between versions opened
the earlier with no word. Shift with an arrow took too few steps near an open.

**Cause.** A version that was not there yet was asked for once. The publisher took version 0 for none. The time was
rounded in silence. Sixty versions were taken as sixty steps of the clock.

**Fix.** The page asks again, says that it rounded, and counts the versions that have results. The publisher's gaps now
treat version 0 like those after it. While testing this, the newest version was seen to go back for a moment, as the
polled range was older than the stream; a result now moves the range on.

**Test.** `tests/browser/test_true_states.py`.
