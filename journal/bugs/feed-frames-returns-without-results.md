# `feed_frames` returned as usual when its wait for results was stopped

**Found by** a model that tested the clients of release 0.6.0.

**How it showed.** With the judges paused, the child got SIGTERM after the quotes were stored. The call returned its totals, and no version had a result.

**Cause.** `feed` said that it had been stopped only while it had quotes to send.

**Fix.** It says so during the wait too, and `feed_frames` raises for that.

**Test.** `test_feed_frames_fails_if_a_signal_stops_the_wait_for_results` in `python/tests/test_stopped_frames.py`.
