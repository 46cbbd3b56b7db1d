# With a long `max_wait_ms`, a site's line that resumed had timely quotes counted late

**Found by.** A model that tested the core.

**How it showed.** With `max_wait_ms = 3000`, a site's line restarted with a short backlog, fell quiet, and resumed on time. Over a second of its quotes counted late, and
results named it. In one log none was late.

**Cause.** The line's first quotes after the lull cut its lag, so they are a leap, and its time stands still for 1.5 s. One log waits for a timely line meanwhile. A site
called a line timely only if its time was also within the lag limit, and the main log then went by the lag of the site's last part.

**Fix.** A site calls a line timely if its state is, and it has just been heard. A first try, which asked that the line be idle, missed the leap.

**Test.** `LongWait` in `tests/sim/sites/lulls_and_moves_test.cpp`, which replaces a process test that depended on timing.

**Cost.** The main log waits for such a site as it would for the line.
