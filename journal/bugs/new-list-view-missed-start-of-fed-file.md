# A new list view missed the start of a fed file

**Found by** a model that tested real processes.

**How it showed.** After `views create` and an immediate `feed` in a new cluster, the view's first 15 versions had no result.

**Cause.** History may be sealed 16 versions ahead of the slowest list view. A judge that is given a definition starts at its tape's newest version, and so passed over those.

**Fix.** No further history is sealed until each new definition has a result of the newest version, with the same patience as before.

**Cost.** A fed file waits for one round trip to the judges after each change of a view.

**Test.** `Books.HoldHistoryBackUntilANewDefinitionHasAResult`.
