# Splits that the main log and a site disagree on

**Found by** two model testers of release 0.6.0. The second case was in [the journal](../splits.md) already.

| How it showed | Cause | Fix |
|---|---|---|
| A ratio was corrected after a backup of the main log. After the restore, 30 versions came back with the old ratio and no mark, though the site sent the right one. | Nothing said which of two ratios is the newer, so a site's copy never replaced the main log's. | The main log stamps a ratio that a person gives, and the command hands that stamp to the sites. The newer one wins. |
| Lines of two logs quote a symbol, and only the site's finds its split. The main log dropped it in silence. | It had sealed a price from after the split. | That cannot be undone, so windows now name the site's line as missing, as for a refused price. A split that repeats a recent one names nothing. |
| After a restore of the main log, an export stated a split that no result had used. So it replayed with other digests. | It printed the splits of all logs. A site passes up only those of symbols that it quotes. | A site's split is left out once it is too late for the main log. |

`comove split` also took a site's refusal of its copy for a success. It now warns, as it does for a site that does not answer.

**Rejected.** Letting a site's copy always win. A site that has missed a correction would then undo it, with no restore at all. Counting corrections in place of a stamp:
after a restore the count goes back, and two ratios get the same number. Having `feed` at a site ask the main log too: a site must go on while it is cut off.

**Cost.** One stored field. Splits of earlier releases have no stamp, and replay as before.

**Tests.** `SplitOfTwoLogs` in `tests/sim/sites/splits_test.cpp`, and the last test of `tests/e2e/test_splits.py`.
