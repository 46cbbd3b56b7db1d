# The checker blamed a result for naming a line that its site had sealed without

**Found by** CI, with "names probe, which had passed it or ended" in the `sites` campaign. That run's record is gone.
It is the fourth cause of that message, after [230, 231](230-231-a-site-holds-a-version.md) and [a site that stands still](checker-site-stands-still.md).

**On purpose.** The main log stands still. The probe is killed, its site waits and seals without it, and the probe returns. Then the main log seals, and names the probe.
The campaign can do the same when it restores the main log, which is then behind its sites.

**Who was wrong.** The checker. It judged the probe at the main log's seal. The site had closed the version before, and `docs/sites.md` says that the result then names the line.

**Fix.** The record now has each site's seals, read from its log. A line is judged at its site's seal if that came first and names it.
That seal is held to the main log's rules: it must wait `max_wait_ms`, and for a line that makes progress. Until now only the main log's seal was.

**A first attempt** inferred the site's seal from a run that opened after the close. A second reader, a model, found that too wide.
The reader of this form found that it bounded only the first seal without the line. Later ones must not precede their close.

**Test.** `tests/faults/test_checker_on_site_seals.py`. Its four false records fail.
