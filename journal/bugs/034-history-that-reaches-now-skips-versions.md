# History that reached the present lost its results

**Found by.** Models that tested the clients and checked a record.

**How it showed.** 8 of 299 versions had a result.

**Cause.** Pacing ended as soon as any line was timely, the asking one included.

**Fix.** A timely line ends nothing. A step that is not in turn waits until no result is owed, since nodes
skip ahead to such a step. A line that has gone live stays in turn until its results have caught up.

**Test.** `HistoryThatReachesThePresentStaysInTurnUntilItsResultsHaveToo` and
`ALiveLineGoesOnOnceTheLastResultIsIn` in `tests/unit/gateway/every_version_test.cpp`.

**Cost.** A live line that starts during such a feed gets its results late, and marked so, until the history
has all its own. That needs a correlator as well as a judge.

**Also.** Letting another timely line end the pacing, as before, was the alternative. It loses results that
were asked for and cannot be asked for again, where waiting only costs time.
