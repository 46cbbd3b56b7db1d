# `"user:bob, team:risk"` was stored as one share

**Found by** a model that tested shelved work.

**Cause.** A share's name could be any text, so the view was shared with nobody, in silence.

**Fix.** A share that holds another, or has spaces round its name, is refused with the cause.

**Test.** `Rights.SeveralSharesAreNotTakenForOne`.

**Cost.** None.
