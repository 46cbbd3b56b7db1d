# A line that restarted behind a cut was named by no result

**Found by.** A model that reviewed release 0.4.0.

**How it showed.** 420 quotes were acknowledged, and results lacked them without a word.

**Cause.** That a site's lines had ended was taken to hold until the site said otherwise, which it could not.

**Fix.** A version needs each site's word from after its close, or names the site's running and declared lines
and `site.NAME`. [sites.md](../sites.md#5-a-site-that-says-nothing) has the options.

**Test.** `tests/sim/sites/absence_test.cpp`, and the audit's rule for acknowledged quotes.

**Cost.** An idle site adds its one-way delay to each version. A new site takes quotes only once the main log
has heard it, and one that is removed must be retired.
