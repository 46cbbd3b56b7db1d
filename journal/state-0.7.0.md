# The state of release 0.7.0

All testers and fixers were models.

## Fixed and open

**Fixed:** bugs 200 to 263, each with its file in [`bugs/`](bugs), and the later finds that have files there without a number.

**Open:** the [README's known issues](../README.md#known-issues). [The table of suspects](suspects-0.7.0.md) says which cannot be fixed, and what was not tried.
No fix has been tried yet for these:

| Open bug | Test | Where to start |
|---|---|---|
| A nameless folder that restarts overwrites a log | `test_nameless_folder.py` | `Membership::learn` stores the peers' identity before vetting ends. |
| A change of leader in a restore with lost entries | `test_interrupted_restore.py` | Only the source has the checkpoint and the sound entries, so only it should lead until the gap is filled. |
| Positions outlast a revocation; a key after a sign-out | `test_next_user.py` | Only a sign-out erases what is remembered. Store whose it is. |
| Late split rows are passed over | `test_passed_over_splits.py` | `refuse_past_splits` in `jump_check.cpp` |
| Benchmarks are taken for holdings | `test_benchmark_column.py` | The three readers of lists |
| A restore from a damaged and an older folder | `test_mixed_backups.py` | [The entry](bugs/restore-sets-its-source-aside.md) |
| A gap of retention is called damage after a restore | `OnlyCopy.AGapIsNoDamageAfterARestore` | Record gaps in the file `retained`. |
| A list that changes while versions await results | `test_changed_list.py` | Keep the old definition until it has answered its versions. |
| A lone returning gateway beside a full disk | `Excused.OneThatBootsAloneIsYetToStandInForAFullDisk` | [The entry](bugs/rebooted-zone-waits.md) |
| Hundreds of readers silence gateways | `test_crowd_of_callers.py` | Greet nodes first, and bound other handshakes' share of the loop. |

Every batch of testers found new bugs, and several came with a fix. They were thickest in stated splits, lists of symbols, and restores with lost entries.

## Leads

- A line whose only quote is 1.25 to 1.35 s late makes every version wait 1.5 s and name it, until it quotes again. That follows the manual's rules.
- `gateways replace` rewrites the cluster file before it reserves a seat, and may give up without saying so.
- After a restore, `watch` and `subscribe_many` give up on a held token, even if it is reinstated at once.
- After a restore with lost entries, `replay --from` once failed far beyond the gap, and lost versions have the cause `deleted`.
- A split that was announced as 2:1 stands if prices follow 3:1 and no row says so.
- A damaged, an older and an empty folder that start 3 s before `found --restore` go on from the older, and no loss is reported.
- A last row that is cut inside its ratio is sent, and the next run is refused.
- Python reads the rows `AAPL,MSFT,7203` and `XOM,CVX,6758` as two symbols.
- The `arenas` campaign keeps its promises, but fails its own check of a gauge: 4,345 slots for 4,000 instruments.
- The manual gained a row for a site that cannot store its seal, and a wait for three gateways in a star. Both describe what 0.6.0 did too.

## Checks that are still to run

20,000 seeds of the log and 2,000 each of clusters and sites; so far 1,000 with zones and 200 with sites. One of those, 70794, ends in a documented wait that its test overlooks.
`together` on a quiet machine, the drill, the outside check after the last fixes, every command of the manual, and three passes of CI in a row.
The new checkers of list views, tokens and splits have had no second reader. Testers only read, or did not reach, about a dozen smaller fixes, such as those of bug 200, `majority-of-the-file` and `lossy-restore-*`.

One CI run failed nine tests, at a load of over 300. Three were the checker's own, whose falsification relied on a prompt site. Two had not followed a changed message and a new header.
One showed [a bug of the screen](bugs/enter-lost-in-the-positions-dialog.md), and one the open bug of changed lists. In two, starved gateways kept changing their leader, so a wait ran out and `replace` refused.

## Stored formats

| Data | Version |
|---|---|
| Records and checkpoints | 6 |
| The cursor of `feed` | 3 |
| The roster, the cluster file and browser storage | 2 |
| Log files and history files | 1 |

Those who write to the log speak protocol 5.

## What the fixes cost

Each entry names its own cost. On the main path, `db16f8da` ran in turn with 0.6.0 on an idle machine of 32 cores, by the [usual command](../docs/performance/baseline.md).
Cells are the median of three runs, with their range, in milliseconds. The digests were equal.

| Job | Build | Groups, p50 | Groups, p99 | Whole, p99 | Acknowledged, p99 | Cores |
|---|---|--:|--:|--:|--:|--:|
| `desk` | 0.6.0 | 11.0 (9.9-11.1) | 13.0 (12.1-13.9) | 36.5 (34.5-38.1) | 8.3 (7.4-8.5) | 2.21 |
| | 0.7.0 | 10.6 (10.0-10.7) | 13.1 (13.1-13.5) | 38.2 (34.3-39.0) | 7.4 (7.3-8.7) | 2.14 |
| `market` | 0.6.0 | 18.4 (18.3-18.5) | 26.2 (26.2-27.5) | 75.4 (73.4-78.2) | 10.5 (10.0-11.5) | 3.42 |
| | 0.7.0 | 18.9 (17.3-20.4) | 28.9 (28.5-29.8) | 75.4 (70.1-80.7) | 10.3 (9.2-10.7) | 3.59 |

Only `market`'s p99 of groups is clearly worse, by 2.7 ms. Its cause was not looked for. That build lacks the later fixes, among them a judge's 120 further steps.
