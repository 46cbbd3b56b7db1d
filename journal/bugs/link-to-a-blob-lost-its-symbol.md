# A link to a file named by its hash lost its symbol

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** With `AAPL.csv` a link to `blobs/3fa9` in one folder, only the symbol `3fa9` was stored.

**Cause.** The fix of [204](204-linked-file-stored-twice.md) always kept the target's name.

**Fix.** The link's name counts if the target's is a hash.

**Cost.** None.

**Test.** `ALinkNamesAFileThatIsNamedByItsHash` in `tests/unit/files/copies_test.cpp`.

**Tried and dropped.** By reasoning: keeping the link whenever its target is in another folder. `latest.csv` would be a symbol.

A second tester (a model) found that a file named `bac` was then taken for a hash. A hash now needs a digit too: `ASymbolOfEarlyLettersIsNoHash`.
