# Retention dropped the quotes of the open window

**Found by.** A model that tested the operator's tools.

**How it showed.** With a daily step and a limit of 50 MB, three quarters of the first day's 20 million quotes
were gone seconds after they were acknowledged.

**Cause.** A segment was spared only if it held a seal of the newest window. Quotes come before their seal,
and those of a backfill long before.

**Fix.** A segment goes only once a later one shows a seal from before the window. Each entry of quotes also
carries its newest time, and a segment's summary the newest of those, which must be before the window too.

**Test.** `tests/sim/gateway/window_retention_test.cpp`.

**Cost.** About six bytes for each entry of quotes.

**Also.** Segments of 0.4.0 have no such time, so only the first rule protects them.
