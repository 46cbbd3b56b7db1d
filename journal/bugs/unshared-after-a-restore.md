# A share that its owner ended after a restore came back

**Found by** a tester (a model), before the release.

**How it showed.** The owner put her view with no shares, and got 200. After `tokens reinstate --all`, its former reader had it again.

**Cause.** Held shares are not in the view, so the request counted as no change, and wrote nothing. They lapse only when the view is written.

**Fix.** A view that has held shares is always written.

**Cost.** None.

**Test.** `test_tokens_sessions_and_shares_wait_for_the_operator` in `tests/operations/test_restoring.py`.
