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

## What was left over

| Case | Now |
|---|---|
| A single gateway's backup, started with no restore, is byte for byte a gateway that restarts. | An assumption about disks. Noting the folder's inode would catch `cp` but no snapshot, and would halt sound gateways on some file systems. |
| A site that was called gone comes back with a line that another log has taken since. | Refused. Once it reaches the main log, it serves no producer or export and names the line, until it is retired without `--gone`. Refusing every gone site would have shut out harmless ones. The first version failed: pulses from before the cut arrived late, and brought the site back unasked. |
| Rows that a line's old log has lost are not sent again. | It takes a loss of that log, which breaks the assumption about disks, after a move under 0.5.0. Every run of `feed` counts the rows as left out, and `--from-start` sends them. |
| A single time of long bars, or a perfectly regular thin symbol, can count at other times than in a fuller file. | An assumption about files. The same bytes are a whole, ordinary file with the other meaning, so asking would refuse that. `--bar-seconds` says which. |
| If only the last part of a site's version is late, all its quotes count in `late_quotes`. | [Such a part names its lines as missing, and gives no number](bugs/site-version-in-parts-counted-once.md). An exact one needs a count for each symbol on every quote's path. Holding parts until the last has come would make every large version slower. |

## Found in books, alerts and users

| Bug | Rule |
|---|---|
| A copy of the catalog went back, or skipped a change | [Two causes](catalog.md#after-all-gateways-restart) |
| Undelivered alerts were dropped | [They are kept, and the noisy rule waits](books-and-alerts.md#alerts-that-wait) |
| Desks' totals counted as books | [A book that is a sum of others is a question](clients-of-books.md#reading-a-file) |
| A crash lost a change's line of the audit trail | The line is part of the change, and the leader leaves it out of one that will not be made. That also halves a trade's commits. |
| The same for settings, splits and operators' commands, which are no changes to the catalog | The line is committed first, as an attempt. If the main log cannot take it, the act goes ahead and the line follows: refusing would keep a split from a site that is cut off, and an operator from mending the log. |
| One book without its positions made every list and exposure fail | They leave it out, and name it under `lost`. Every client says so. |
| A new token was refused for a moment | A node confirms its copy before it refuses a token that it does not know. Having `tokens create` wait out the 1.7 s of doubt was simpler, and too slow for a thousand tokens. |
| `status` took no named token | A gateway trades it for a signed pass with no rights. Otherwise a thousand searchers would follow the catalog. |
| A book without its positions could not be dropped | Clients asked for the whole book to learn its revision. They now ask for that alone. |
| A rule could be made while its destination was dropped | Each is on the condition that the other has not happened. |
| Kafka messages with no price, time or symbol were passed over in silence | They are named by offset, as bad ones are. |
