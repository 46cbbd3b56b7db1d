# The panel did not say how much of a book matches no instrument

**Found by** a model tester of release 0.6.0. It gave only the names, beside "Members 100%".

**Cause and fix.** Only the symbols of such rows were kept. Their gross and its share of the whole are now kept and shown, for each currency.

**Cost.** None. **Test.** "what matches no instrument is sized" in `web/test/positions.test.js`.
