# Spells ran across versions with no result

**Found by** a tester (a model) of release 0.8.0. Symbols were said to be together for 600 versions in which their view was not in force.

**Cause.** The index joined neighbouring results whatever lay between, and the answer had no `gaps`.

**Fix.** The index already knows which versions have results. The holes between them are explained by the code that explains other routes' gaps, and a spell ends at any but `no quotes`. Storing causes in the index was rejected, as every index would have had to be built again. The command and Python warn of the gaps, and the report notes when its view was not in force.

**Cost.** One read of the log for each hole, and a page ends after half a second of those. Repeated, `comove groups` took 28 to 37 ms against 25 to 39 with no hole, and 29 to 43 against 31 with 1,000. **Test.** `BrowsingTest.ASpellEndsAtEveryGapButOneWithoutQuotes`, `tests/e2e/test_true_history.py`.

## A search that ends in a gap

**Found by** a tester (a model) of that fix. A spell was cut at the search's ends before it was split, and only holes wholly inside it split it. So it ran on into a gap in which the search began or ended.

**Fix.** Every hole that overlaps a spell is taken out of it. **Test.** `BrowsingTest.ASpellCoversNoGapInWhichItsSearchBeginsOrEnds`.
