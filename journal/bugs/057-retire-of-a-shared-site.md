# `retire site.NAME` went to a site

**Found by.** A model that tested sealing.

**How it showed.** Where sites shared `*`, a lost one could not be retired.

**Cause.** The line was routed by its name.

**Fix.** `retire` sends such a name to the main log.

**Test.** `tests/e2e/test_site_lines.py`.

**Cost.** None.
