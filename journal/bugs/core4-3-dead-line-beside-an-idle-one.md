# A dead line beside an idle one at a site stopped a delayed feed's results

**Found by.** A model that tested the core.

**How it showed.** Nothing was sealed until the idle line left. One log with the same lines goes on after 5 s.

**Cause.** The site sealed nothing, since a run without quotes must not bring old windows up to the present. So it never gave the dead line up, while the main log heard the idle one and waited.

**Fix.** In that case the site seals the empty versions that the other logs have passed. One that has never had a quote cannot, so it stops saying that it is heard.

**Test.** `DeadBesideIdle` in `tests/sim/sites/lulls_and_moves_test.cpp`.

**Cost.** At a site that has never had a quote, the idle line is named as missing too.
