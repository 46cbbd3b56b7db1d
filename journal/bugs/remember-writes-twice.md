# Ticking Remember could lose another tab's positions

**Found by** a browser test that failed by chance, in the [shelved work](../shelved-work.md).

**Cause.** The tick wrote to the browser's storage twice. Another tab answers the first write with its own positions, and the second write undid that.

**Fix.** It writes once.

**Test.** `tests/browser/test_tabs.py` counts the writes.
