# The test of a recorded market's history fails when a minute closes as it starts

**Found by** the full CI, at commit `184e04d`.

**How it showed.** `test_the_file_runs_through_a_cluster_as_history` never saw the known version as the latest.

**Cause.** The test was wrong, and has been since before 0.4.0. `--live-from` moves that version to the start of the present
minute. The logs show that it went to 11:43:00, and that the history was sent by 11:44:03. The next version had closed by then,
so it was rightly the latest.

**Fix.** The feed starts in the first half of a minute. The assertions and the limit are as they were.

**Test.** The same.

**A failed attempt.** The first fix also let the feed start in second 0, which is where any wait for it ended. There
`--live-from` goes back a whole minute, so the test would have failed in up to half of its runs. A model that checked the
change showed this. The feed now starts from second 2.
