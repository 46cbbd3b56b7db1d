# Over 1,024 lines in one version cut a site off for good

**Found by.** A model that tested sealing.

**How it showed.** The main log closed the link at the same part for ever.

**Cause.** A part listed every line with quotes, and the main log refused a long list.

**Fix.** A site counts lines beyond 512 under its own name. The main log does the same beyond 1,024, for parts
that are stored already.

**Test.** `AnyNumberOfLinesMayHaveQuotesForOneVersion` in `tests/sim/sites/distance_test.cpp`.

**Cost.** Those lines' late quotes are reported as `site.NAME`.
