# Subscribers gave up on a held token, and on all views for one that was dropped

**Found by** two testers (models).

**It showed.** After a restore, `watch` and `subscribe_many` ended with 401, though their token was reinstated at once. When an owner dropped a shared view, a reader's `subscribe_many` ended for the market's view too.

**Cause.** A held token got the answer of a revoked one. One view's refusal was taken for the subscription's.

**Fix.** That 401 has `Retry-After`, and clients take no such answer as final. `reinstate --all` gives back shares before tokens.
A view that is refused after it was served is asked for again, while the others go on. The subscription still ends if all are refused, or one from the start.

**Cost.** Commands and Python's other requests wait out their patience before they report a held token.

**Test.** `tests/operations/test_lasting_subscribers.py`.
