# A replay took the list of another life of its view

**Found by** a tester (a model), on real processes.

**How it showed.** With the judges away, a view was made or changed, dropped and made again. A version that had no result replayed with the earlier or the later symbols.

**Cause.** The publisher linked each definition to the one that it found in the catalog, and after a drop there is none.

**Fix.** The ledger, which remembers dropped names, keeps the link, and adds it as it logs or serves a definition.

**Cost.** One number for each name in a checkpoint. Definitions that 0.6.0 replaced have no link, so there the last result still decides.

**Test.** `test_a_version_that_no_judge_reached_replays_by_a_definition_since_dropped` and `Books.LinkADefinitionToTheOneBeforeItEvenIfThatWasDropped`.
