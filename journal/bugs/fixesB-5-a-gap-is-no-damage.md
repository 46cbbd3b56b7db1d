# A gap that nobody could fill was taken for damage

- **Found by** a tester (a model) of the fixes for bug 7 and connectors-21, which caused it.
- **Showed:** the gateway with the loosest limits came back after the others had deleted what it missed. Lookups in the gap gave 503
  and `replay --cluster` failed, both saying that it "does not answer". It counted a damaged file for good.
- **Cause:** every hole in the history was damage that awaits repair, so that gateway declined, and readers waited for it.
- **Fix:** a hole that every voter has denied having, and after which a peer's history starts, is a gap. Reads end a page there and go on
  after it. A hole that all share is still damage. A reader that gives up on a gateway says what that gateway said.
- **Test:** `OnlyCopy.WhatTheOthersDeletedDuringAnOutageIsAGapAndNoDamage`.
- **Not changed:** a replay of a range that spans the gap fails there, as at any missing steps, and names the `--from` that goes on.
