# The last known losses and wrong answers

These fixes were written before any could be run. The last column says what running and reading them showed.

| Bug | Rule | Then |
|---|---|---|
| A followed pipe repeats rows | [It heeds the floor, goes on, and fails at its end](line-floor.md) | A twin's pipe still lost rows with exit 0. Mended. |
| A retired `*` site | [It keeps its names until `retire --gone`](line-owners.md) | Passed |
| A line that 0.5.0 moved | [Rows of an old bookmark count as left out](line-owners.md#a-line-that-050-had-moved) | Passed |
| A sparse delayed feed | [It is overdue after its backlog](line-owners.md#an-idle-line-after-its-backlog) | Its test expected one timely quote to clear the mark. One may be an outlier, so it takes two. |
| The length of bars | [Ask unless the rows show it](rows-date-themselves.md#the-length-of-bars) | It refused sound files. Rewritten. |
| Twins after a damaged restore | [Their numbers are forgotten](twin-prints.md#after-a-loss) | Passed |
| A split that two lines find | [It counts once](checks-0.6.0.md#a-split-that-counted-twice) | Extended beyond 30 days |
| `late_quotes` past 16,384 symbols | [A version counts once](bugs/site-version-in-parts-counted-once.md) | Its audit had excused any step that named the line. It now wants the count at the first late part, and the name for a whole window. |
| Partial falls | [Results state their break-ups](chance-events.md#chance-groups-hid-falls) | |

## Files that 0.5.0 read

We read 5,949 inputs with both programs: 100 samples with their flags, respelled as spreadsheets and people write them, and 28 odd files at three steps.
Of the 4,851 that 0.5.0 read, none is refused. 141 give other times, all of them intraday rows at a step of a day, which now count on their own date.

Without their flags, these are now questions. In each, further rows or another path changed 0.5.0's answer.

| File | Could also be |
|---|---|
| Daily bars in UTC, on a quarter hour from 10:00 on | The next day's, in the east |
| Times of day with two dates in the path, or beside a column of other dates | Of either date |
| Ten digits that are all valid packed dates | Epoch seconds |
| Times with no zone that step back in an hour that comes twice | Late prints, or the second pass |
| Closes that are too few or too uneven to show a length | Shorter bars of a thin symbol |

## What no rule closes

- A single gateway's backup, started with no restore, is byte for byte a gateway that restarts. Noting the folder's inode would catch `cp` but no snapshot, and would halt sound gateways on some file systems.
- A site that was called gone and comes back may have a line that another log has taken since.
- Rows that a line's old log has lost are no longer called stored, but they are not sent again either.
- A single time of long bars at a step of a minute or more, and a perfectly regular thin symbol, can count at other times than in a fuller file. Asking would refuse ordinary files.
- If only a version's last part is late, all its quotes count as late.
