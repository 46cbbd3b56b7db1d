# Rules on deviations were silent for new names and long steps

**Found by** a model that tested release 0.8.0.

**How it showed.** A book of names that were new that day fell by 8% in a second, and its rule neither fired nor was interrupted. Nor did any at a
step of over an hour. A restarted publisher raised false alerts, by the window.

**Cause.** The earlier days gave a deviation of 0 for new names, and a long step has no usual size, which read as a closed market. Both gave no
measure, and that was taken for a pass. A publisher that was still reading the earlier days could not tell that from there being none.

**Fix.** The window stands in if the deviation is 0, or if unknown names have over a tenth of the others' gross. A long step counts as open if
anything moved. A publisher waits 2 s for the earlier days, adds them to the histories that it has, and takes no shard from a live holder before then.
With nothing to go by, the verdict is `warming up`, `too few steps` or `no deviation`, which `replay` prints too.

**Tests.** The tests of replays, and that of a publisher that has just started, in `tests/e2e/test_silent_rules.py`.

**Cost.** One pass over a book's positions after each trade, beside the one that finds the difference.

**An option that lost.** Going by the window as soon as a book has any new name: one listing would take a book of thousands off the better measure.
