# The main log refused a site's prices, and no result said so

**Found by.** A model that tested sealing.

**How it showed.** With a full table of symbols, acknowledged quotes moved no price.

**Cause.** The refusal was only logged.

**Fix.** The site's state keeps a loss for each line with quotes in that part, and steps name it while a
window may reach it.

**Test.** `PricesThatTheMainLogRefusesNameTheirLine` in `tests/sim/sites/distance_test.cpp`.

**Cost.** The prices are still refused.
