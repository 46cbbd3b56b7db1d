# Versions in force were called `view not in force`

**Found by** a model that tested real processes.

**How it showed.** With the judges away, versions of new, dropped and remade list views were given that cause, and a dropped view's stream announced no skip.

**Cause.** All between two results counted as an absence if the view had been dropped in between. Nothing kept the version of a drop.

**Fix.** The ledger keeps, for each name, the ranges of versions in which it was not in force since its last result. They come from the catalog's records. The next result carries them, and until there is one the query `ENDING` gives them to history and streams. A judge that was behind also gave a new view results for versions before it was made, which the seeded test showed at once. The definition now says when its view was made, and neither judges nor the leader go further back. A checkpoint of format 5 has no such versions, so there the last result still stands for the drop.

**Cost.** Checkpoints hold up to 16 ranges for a name. A stream learns of a drop one round trip later.

**Test.** `Books.KnowWhenAViewWasInForceWhateverResultsItHad`, and `test_versions_in_force_that_no_judge_reached_are_never_computed`.
