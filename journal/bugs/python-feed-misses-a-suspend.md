# Python's `Feed` did not notice that its machine had slept

**Found by** a model, by reading.

**It showed.** After a pause, a line gives its caller a moment before it says that it is idle or vouches for its clock. With a clock that jumped as in a suspend, it noted no pause. No machine was suspended.

**Cause.** The pulse went by `time.monotonic()`, which stands still then.

**Fix.** It shares the subscriber's clock, which runs on (`clock.py`).

**Test.** `python/tests/test_suspended_feed.py`.
