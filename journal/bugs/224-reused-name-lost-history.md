# A name that passed between two kinds of view lost its history

**Found by** a model that tested real processes.

**How it showed.** After a whole-market view took a dropped list view's name, the list's results were called absent. After it was removed, its own were called deleted.

**Cause.** The two kinds are stored in different streams, and each query went to one of them, chosen by who had the name now.

**Fix.** For a name that both have had, a gateway reads both and merges the pages by version. The market view's first result says which of the versions before it were the list's, so gaps have their true causes. Followers of one chain drop results of the other kind, and replay goes by the settings at `--to`.

**Cost.** Two reads for such a name.

**Test.** The view `passed` in `tests/e2e/test_list_views_agree.py`, and `TellAViewOfTheMarketWhenAListHadItsName`.

**Passed over.** Refusing the name for good is simpler, but leaves the logs that have such a name unreadable.
