# Rescaling rounds prices away, and ignores a stated ratio

**Found by** a model tester of replay.

**How it showed.** After twelve reverse splits a price of 10 was 0.000000003. One for twelve was taken as one for ten.

**Cause.** Later prices were divided by all the factors, which came from a fixed list.

**Fix.** Earlier prices are scaled, by the ratio that the row states if it explains the change. If a price would leave the range from 10^-5 to 10^9, the reader names the `--price-decimals` that fits.

**Test.** `Cuts.PricesThatRescalingWouldSpoilAreRefusedAndTheRemedyWorks` and the property test in that suite.

**Wrong guess.** A floor of 10^-4 refused the recorded US bars, in which one stock trades at 0.0001.
