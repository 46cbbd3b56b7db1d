# A single gateway that lacks its oldest segment counts no loss (open)

**Found by** a model that tested the fixes of lost entries.

**How it shows.** With no retention limit, the first segment is removed while the gateway is stopped. `feed` then calls its quotes stored, and
`export quotes` blames retention. Both exit with 0. Only the gateway's own log warns.

**Cause.** The log just starts later, and only a segment that it lists can count as lost.

**Not tried,** for lack of time. The gateway could count a late start as a loss, but must tell it from one that an earlier limit made, which older releases did not record.

**Test.** `tests/bugs/test_storage.py`, expected to fail.
