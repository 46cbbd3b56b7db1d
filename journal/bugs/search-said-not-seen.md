# The search said "not seen in the feed" of stocks that it has

**Found by** a tester (a model) of release 0.8.0, in Chromium. It did so of `AT&T`, `3M` and `Exxon`, and in history of a symbol that had stopped quoting.

**Cause.** Short text was taken for a symbol, and history was judged by today's symbols.

**Fix.** Text that is spelled as no ticker is finds the name that begins with it. History says only "in no group".

**Cost.** None. **Test.** `tests/browser/test_what_was_seen.py`.
