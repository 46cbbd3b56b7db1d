# An old quote replaced a forgotten instrument's price

**Found by.** A model that tested sealing.

**How it showed.** A group moved by +6,672 bp, where the file gave -56, and no line was named.

**Cause.** `PastPrices` kept no time.

**Fix.** It keeps one, and an older quote lists the instrument again at the newer price. Seals of format 3
keep none, so they replay as they were.

**Test.** `AnOldQuoteDoesNotReplaceAForgottenPrice` and `ItDidInALogOfFormat3` in
`tests/unit/market/own_time_test.cpp`.

**Cost.** Eight bytes for each forgotten price. One that was forgotten before the upgrade has no time until it
is quoted again.
