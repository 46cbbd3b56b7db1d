# With pandas 2 or later, a frame was refused if only some of its times had a fraction

**Found by** a model tester of release 0.6.0. `isoformat()` writes such times.

**Cause.** To see whether the index holds the times' dates, a sample was parsed in one call. Since pandas 2 that makes NaT of any text that lacks the first one's format.

**Fix.** Each of those 1,000 cells is parsed by itself, which every version of pandas does alike.

**Cost.** Up to 0.3 s for a frame with such an index and times as text. **Test.** In `python/tests/arrow_frames.py`.
