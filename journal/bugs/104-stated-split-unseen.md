# A stated split is missed if the row before is in another file or block

**Found by** a model tester of replay.

**How it showed.** With a file a day, a split of three for two counted as a fall, and gave 0.19 for 0.93.

**Cause.** The check ran in the parser, which sees one block.

**Fix.** The parser only records the ratios. `JumpCheck` tests them on the sorted rows. A followed input had the same fault for rows that came one at a time, and under `--jumps rescale` passed the split as a move, so `Guesses` tests it row by row.

**Test.** `Cuts.TheSameSplitsAreSeenAndTheSamePricesResult`, over random markets and cuts, and two more in that suite.

**Cost.** Prices beside a column of ratios are sorted as bars are, even if they are ticks.
