# With a long `max_wait_ms`, a site's line that resumes has timely quotes counted late

**Found by.** A model that tested the core.

**How it showed.** With `max_wait_ms = 3000`, a site's line restarted with a short backlog, fell quiet, and resumed on time. Over a second of its quotes counted late, and
results named it. In one log none was late.

**Likely cause,** by reading. The site waits the full 3 s for the line, so its parts arrive just over the lag limit. The main log then takes it for a line that is behind, and
stops waiting.

**Open.** No fix was tried. Adding the site's margin to its lag limit would also make the main log wait for a site's line that lags by 1.5 to 1.8 s, which one log does not.

**Test.** `tests/bugs/test_site_waits.py`, expected to fail.
