# Outside tests of 0.8.0

Session 2. The tester is a model that wrote none of comove. It read the manual, listed its promises, and tried them on real processes, with
disks in memory, on a machine that was shared and often overloaded. So no time here is a measure of speed.

## Restores, rules, files and Kafka, at `5f12aa29`

| Tried | Outcome |
|---|---|
| 40 restores from one to four folders, damaged at random | No loss went unsaid. |
| Each object of an archive and a backup deleted, emptied, cut, flipped and lengthened | `verify` failed for all but a deleted older restore point. `--mend-from` mended each flip. |
| 20 restores from a damaged archive or backup | No wrong answer, but see 2 below. |
| MinIO: backups, the store, gateways and the feed killed, and four restores | Every quote was there once. |
| Take-overs and drills beside a running cluster | The old cluster wrote nothing more, and a drill nothing at all. |
| Rules whose token, share, book, view, judges, correlators or publishers go | The owner was told each time, and nothing leaked. |
| 3,000 generated files against their truth, about 60 written after vendors and libraries, 184 variants, and about 50 tables of splits and as many lists | 3 to 6 below |
| 43 followed files, written in pieces while `feed` was killed | Each was stored as `read` gives it. |
| Kafka's mock: 18,267 quotes through kills of the feed, leaders and brokers; 18 shapes of message | Each quote once, but see 1. |
| 13 stories of `tests/faults/firm` | All promises held. |

| | What broke | Since |
|---|---|---|
| 1 | A Kafka message that was shaped unlike the run's first was passed over for good, as having no price. | Fixed: `feed` stops. |
| 2 | A backup that lacked one `.history` object restored with no word. The list of all books then gave 503, and the rule's reason was `stale`. | Fixed where the `.entries` object is sound. `restore` still reads only the latest state. |
| 3 | `AAPL_volume` and `PX_LAST` became symbols, and `AAPL (1).csv` a second instrument. | Fixed |
| 4 | A Series that pandas had cut gave 10 of 92 symbols. A list in two columns loses the second unsaid, if the feed has carried none of it. | The first is fixed. |
| 5 | Splits of `700` were not applied to `0700`, unsaid. | It is now said. |
| 6 | FRED's files, pandas' `stack()` and Polygon's bars needed flags. | FRED's are read. |

The firm's stories with a restore had not run since restores began to hold tokens, and failed for that. They now reinstate the tokens, and the
checker allows a 401 only from the restore until then. One forgery could change a result that only one screen had seen, and now takes one that several have.

## The speed work

The campaign `races` and the story `stutter` are new. A lost seal matters only if the next leader seals the version differently, so `races` also pauses
the producers. It adds views as seals are lost, and at its end compares a sample of over 200 list views with their replays.

| Tried | Outcome |
|---|---|
| `races`: 10 tries at losing a seal, and slow, jolted and flapping leaders, judges and publishers | All promises held. Judges logged 22 steps taken back. |
| `races` again, at `61641c65` | All promises held, with no version skipped, and 20 steps taken back. The other rows are from `b70f9779` with `adcaaf10`. |
| About 1,000 connections of `screens`, `watch` and Python, while three publishers stuttered and died | None skipped a version or disagreed. The slow publisher had none left after 15 s. |
| 12 restores from two places that were away at random | All quotes were there once the feed had resumed. A lagging place was refused while the other was in reach. |
| The Python client of 0.7.0 | It feeds, and follows views. |
| The stories `stutter`, `medley`, `blackout`, `revoke`, `machines` and `crash` | All promises held. |

Found:

- When a producer's wall clock steps, its stamps are wrong until the next check. A step of 20 s forward had about 17 quotes refused, at 100 a second, and one
  backward stored about 12 in the past. A clock that is steadily wrong cost nothing.
- Just after a restore on starved cores, changes of a small view got 429 `room` for 5 s. The story `restore` failed for that, and its checker is unchanged.
- On the same starved cores, a leader that stood still for half the time kept the lead for 12 s.

## Tests that others changed

These were checked by reading.

| Test | Verdict |
|---|---|
| `OneJudgeAnswersAndTheOtherCovers...` | Looser: a tenth of results may have two proposers, where none could. Its bound for a cover is tighter, 100 ms for 250. |
| `OddViewsAreEstimatedDearer` | Looser: 1.5 and 3 times, for 3 and 5. That follows [a new fit](rolling-lists.md#the-estimate), which the tester did not measure. It has a further bound on memory. |
| `SiegeSabotage` | A little looser: any of 100 seeds may end in the wanted stop, where the first stop had to be it. It still shows that the checker bites. |
| The archive's checker | As strict. Only the tree is read from the place that does not lag, and each deleted object must still be sound in both. |
| Its sabotage test | As strict. The checker must still name the lost `.history`. A read now fails only without the `.entries` too, and another test covers reading from those. |
| Admission | It follows a new rule, by which three zones admit twice as many views. |
| `patience_test`, `groups_first_test`, `sabotage_test`, `test_given_up.py`, `fake_log.hpp`, and the callers of `status` | As strict |

Not tried: real disks or power loss, a real Kafka, the browser, single sign-on, and expiry from the archive, which a book puts off for longer than a test ran.
