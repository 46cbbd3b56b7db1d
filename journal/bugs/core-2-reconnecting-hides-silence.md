# A producer that reconnected hid its dead source

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** 14 of 20 results named the line neither as silent nor as missing.

**Cause.** The time of the last usable quote was forgotten with each run.

**Fix.** It outlasts the run.

**Test.** `ASourceStaysSilentWhenItsProducerReconnects` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** A line that opens again after a night is silent until its first quote.
