# Sound files were refused as repeats (fixesL-1, -2, -3 and -5)

**Found by** a model that tested fixes. The guard against [a file that starts with another's last rows](clients3-9-files-and-their-folder.md) caused all but the last. It was never released.

| How it showed | Cause | Fix |
|---|---|---|
| A follower of a rotated file with an opening snapshot ended at once | A new quote in the second of the cut gave a symbol two times, and so did two venues | Only times before the line's newest count, and half of those quotes must be at a further time of their symbol. Rows of venues or sides are not judged so. |
| So did one with stragglers in whole seconds | One like trade was evidence | Four quotes must match in their order, and their time must be whole |
| With the feed token alone, recent files of two exchanges could not take turns | The filter of symbols knows no times | It is asked only for a backfill |
| `--in-order` stored a carried file again from the middle of a joined one | A full piece was cut at its last time, and not at its limit | The earlier of the two |

**Tests.** In `tests/e2e/test_repeated_rows.py`.

**Cost.** An overlap of under five quotes or three times is stored again, as in 0.4.0. So is one that has other symbols among its rows, or rows of single venues or sides.
