# Searching history

## The problem

Nothing answered "have these names moved together before?", and an old hour's events took 3 s, since each request read its 3,600 results again.

## Choices

Publishers keep two files for each view and period of 1,024 steps: each symbol's stays in groups, and the period's events. Both are made from the log, so neither is a stored format that needs migrating.

| Question | Chosen | Dropped |
|---|---|---|
| Where events are kept | The answer of `/v1/events` for the period, as text. One piece of code finds events and gaps, so a long range equals its parts. | Records in the log, as the design wanted and as list views have. Old releases' history would still need the rebuilding, so nothing could be deleted. |
| Events of a symbol | Filtered by the symbol's stays | Reading the result that lists each event's group: one query for each event. |
| "Most of its names" | `at_least`, by one sweep over comings and goings. A stay is kept by the places of its results, so that one name can replace another across a gap. | Intersecting all the names. One absent name of 30 hides the spell. |
| When the files are void | When the log no longer has the place that it had as they were written | Naming the log's era in each file. We guessed that only a restore changes the era. Any restart of all gateways does. |
| A pause in the feed | One query jumps it | A file for each empty period: 150,000 of them after five years. |

Periods that retention has touched get no file, since their answer is still changing.

## Figures

One run, on a machine that was busy with builds.

| | First time | Then |
|---|--:|--:|
| A fed day of 60 names (`bench/api/searching.py`): its 814 events | 13.6 s | 8 ms |
| Those of one symbol, once both files are made | 18 ms | 12 ms |
| The 208 spells of two symbols | 14.7 s | 8 ms |
| The index alone (`bench_spells`), with 1,000 names in groups, in memory: two symbols over 30 days, 0.4 GB | | 0.2 s |
| Over 300 days | | 1.9 s |

A live cluster indexes its own views as they come, so only fed files, list views and a new publisher pay the first time.
We did not feed a month: it is 2.6 million versions, at 100 to 1,000 a second. A search grows with its range, and a year for two symbols would need a second level of files.
