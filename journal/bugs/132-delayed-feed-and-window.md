# A delayed feed was called "No live feed", and 90 s "1 min"

**Found by.** A model that tested the screen.

**How it showed.** The first lasted until the next version.

**Cause.** An overdue first result was taken for a feed that had stopped. Lengths of windows were rounded down like
ages.

**Fix.** It counts as stopped only once the stream is stale. Lengths are exact.

**Test.** `tests/browser/test_true_states.py`.
