# A new `max_spread` went by a quote's arrival

**Found by.** Models that tested sealing and checked a record.

**How it showed.** 2,740 windows after the printed version were computed under the old value, and their steps
recorded the new.

**Cause.** A quote is judged as it is stored, and only its price is kept.

**Fix.** `SpreadLimits` has a value for each open version. The record of a change says that the versions which
have quotes keep theirs, their steps record it, and `settings` prints that version. Sites are told it, and a
version that a site judged otherwise names its lines. While a file's stored quotes are far ahead of its
results the change is refused, since it could reach none of them. Older records lack the field, and replay as
before.

**Test.** `AVersionWithQuotesKeepsItsMaxSpread` in `tests/unit/market/own_time_test.cpp`, and two tests of
`MaxSpread` in `tests/sim/sites/distance_test.cpp`.

**Cost.** A change takes effect a step later, or up to 1.5 s more with sites.

**Also.** Keeping every quote that some limit could choose would need a division for each quote and several
prices for each symbol, and sites would still have sealed ahead.
