# A bare WebSocket client that stalls reads old results that say `"late":false` (open)

**Found by** a model tester of the connectors.

**How it showed.** A client that read nothing for 5 s then read results up to 5 s old with no mark.

**Cause.** They were written, and reached its machine, while they were fresh.

**No publisher can fix it.** Take two runs that are alike until a fresh result has reached the client's kernel. In one the client reads it at once, and in the other 5 s later. The publisher has seen the same in both, so it has sent the same bytes, and it cannot change them afterwards. Their mark is wrong in one of the runs. Waiting for an answer to a ping before each result would cut the stale ones down to one, but not to none, and it would stop clients that answer no pings.

Only the reader knows when it reads. Python, `watch`, the page and `LogFollower` all judge the age again then, and the API's manual tells other clients how.

**Test.** `tests/bugs/test_results.py`, expected to fail.
