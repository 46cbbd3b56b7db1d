# Two outliers moved a delayed line of bars to the present

**Found by.** A model that tested sealing.

**How it showed.** Fifteen minutes were sealed as empty, and all later bars were late.

**Cause.** A second quote of the same batch confirmed a leap.

**Fix.** On a live line whose time has kept pace with the clock, a leap that cuts the lag needs a quote that
arrives 1.5 s later. The next true bar refutes it first.

**Test.** `OutliersInOneBatchDoNotMoveALineOfBars` and `BarsThatComeToThePresentForGoodAreBelieved` in
`tests/unit/gateway/waits_test.cpp`.

**Cost.** A feed of bars that really catches up is believed one bar later.
