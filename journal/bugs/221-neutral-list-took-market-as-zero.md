# A neutral list took the market as 0

**Found by** a model that tested real processes.

**How it showed.** In trading time, a market-neutral list with a horizon, whose exchange had closed, listed 20 unrelated names at 0.96 when its window began at the edge of the reach.

**Cause.** `MarketReturns::at` gave 0 at the oldest `horizon - 1` places of the tape, because part of their horizon was gone. The list's own returns there were partial sums, which held the market's move, and nothing took it out. The same zeros reached the evidence for events, and through the shared tape code the charts, followers and related names.

**Fix.** The market at those places is now the same partial sum, made from the tape when a list first asks for it at a version. So a window is exactly its definition with returns beyond the reach taken as 0. Steps carry `rules`, and those of 0.6.0, which have none, keep the old windows and digests.

**Cost.** A new field in steps. While a list lies at the edge, a judge sums up to `horizon - 1` slices of the market once a version.

**Test.** `TheMarketCountsTheSameReturnsAsTheListAtTheEdgeOfTheReach` and the test after it in `tests/unit/list_engine/graph_test.cpp`, and `tests/e2e/test_list_views_agree.py`.

**Passed over.** Leaving those places out of the window would put rows of zeros there instead, and make neutral lists differ from plain ones, which keep the partial sums. A flag in the settings, as for `whole_returns`, would have left running clusters wrong until someone applied their settings again.
