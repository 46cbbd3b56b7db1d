# A short outage was shown until the next version

**Found by.** A model that tested the screen.

**How it showed.** At a step of 60 s, a pause of 5 s left "No publisher can be reached" on show for up to a minute.

**Cause.** Only a result ends a stale spell on the stream.

**Fix.** The page polls `/v1/range` anyway. If that gives the version on show as the newest, the next is not overdue,
and a link is up and does not say stale, the page is live again. A link that still says stale while the range says live
is dialled anew. The stream's rules, which three clients share, are as they were.

**Test.** `tests/browser/test_true_states.py`.
