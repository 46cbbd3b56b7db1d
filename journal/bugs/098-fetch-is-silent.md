# `fetch_groups` did not warn of versions with no graph, or still to be computed

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** Parts of a range were absent with no word.

**Cause.** `no graph` was not among the losses, and being behind was inferred from movement between two requests.

**Fix.** `no graph` warns. `/v1/range` says `computing` when a version is sealed after the newest result of a view that
is not live.

**Test.** `python/tests/test_frames.py`, `test_a_fetch_warns_of_versions_that_had_quotes`;
`tests/unit/http/browsing_test.cpp`.

**Cost.** One query of the log for each such request while a view is not live.
