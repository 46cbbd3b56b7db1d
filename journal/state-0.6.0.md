# Where 0.6.0 stands

All testers and second readers were models.

## The firm's goals

These are from [15 machines in three zones](firm-on-machines.md), with six judges in place of the default three, and a build shortly before the last. Each fault struck once or twice.

| Goal, in ms from the close | Measured | |
|---|---|---|
| All screens' p99 within twice the floor: about 90 | 338 over 605 windows, with a median of 83 | Missed |
| Each view's own p99 within 250 | 455. Beside the costliest view, 255. | Missed |
| A crash: no version skipped, none later than 250 | None skipped; 395 and 543 | Missed |
| A machine lost: the same | None skipped; 216 to 266, and 619 as one returned | Missed |
| A zone lost, also in a crash: none later than 1,000 | None skipped; 372 to 484 | Met |
| A zone 70 ms away: the others do not wait | Their p99 went from 122 to 141. The whole market's median went from 55 to 82. | Met for list views |
| The promises hold meanwhile | Losing a further zone delayed a version by 2,163 | Missed |

On one machine, 1,000 list views have a p99 of 74, 68 and 137, where twice the floor is 41 to 63.
Of [the worst day's](quick-crash.md) goals, whole results, the farm, the outage and `world` are met. `desk`, `market`, acknowledgements, reconnecting and backfills are missed, and a crash's groups are about at the goal.

## Open bugs

The [README](../README.md#known-issues) lists those that users can meet. None of them has a test. There are also these:

- A total with an ordinary name, whose parts are scattered or absent, loads as a book.
- Ranking 1,000 books at a version some minutes back took 4 s.
- A changed list view has only a preview until the next close. List views take no aliases.
- A backfill of 2,000 to 12,000 instruments may break ties otherwise than a replay, which can shift an event.
- A change from the screen is not sent again after a 503.
- Beside many list views, whole-market graphs come up to 90 ms later. Their groups do not.
- Cut-short uploads leave objects in the archive that nothing deletes.
- `scripts/audit campaign arenas` keeps every promise but exits with 1, since its check of the judges' rings is outdated.
- CI takes 15 to 18 minutes if no server code has changed, and 36 if it has. The sanitized simulations alone take 370 processor minutes.

## New seeds

On the last code, 17,900 new seeds of the log passed with zones. **Two of the same seeds failed without zones,** so the 20,000 that were wanted have not passed.
`COMOVE_SEEDS=721224` or `725614` shows it in `sim_log_test`, as `RandomFaults.LoseNothingAndHeal/3*`. In both, a read of history passed over a gap with no error.
Retention had deleted those entries on another replica, but they were still on a damaged peer's disk, or on the reader's own. We have not settled whether the log or its checker is wrong.

Clusters and sites got only 100 new seeds each of mixed faults, and 8 and 12 of every scenario, on slightly earlier code. Those passed. 2,000 of each were wanted.

## Not tried

- The [leads](firm-on-machines.md#untried-leads) for the firm's tail. The first is to take serving off the leader's one thread.
- Another allocator gained 12 ms for list views on one machine, and was not adopted.
- The archive does not replace each gateway's own retention, which clusters without one still need. So the code has grown.
- A real Kafka broker, Kafka with TLS or SASL, a distant store, the archive at the firm's load, and a search of a month that was really fed.
- The tests of released formats need a data folder of this release.

## Stored formats

| Data | Written | Also read |
|---|---|---|
| Log files and history files | 1 | |
| Records and checkpoints, with the catalog, list results and quotes as columns of bits | 5 | 1 to 4 |
| The roster | 2 | 1 |
| The cluster file | 1, or 2 with sites | |
| A file's cursor | `file/2` | `file/1` |
| Browser storage | 2 | 1 |
| Archives and backups | 1 | |
| A publisher's index, which can be made again | 1 | |

A Kafka cursor, a subscriber's position file and a machine's copy of its assignment have no number. The writers' protocol is 4, and the wire protocol and HTTP API are 1.
