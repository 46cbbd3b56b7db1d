# A second look at the tests that 0.6.0 changed

Six new rules (founding by command, a line's one log, a line's floor, reading one way, claiming only what was checked, and logged splits)
changed about 200 test files, each by whoever changed the code under it. The differences from 0.5.0 were read again by a reviewer who had
written none of them. **That reviewer was a model.** It asked two things of each assertion that had gone or changed: did a rule require
that, and is what replaced it as strict? Tests that only gained `gateways found` were checked for that alone. The long lists of deleted
tests of moves and of the positions' advisers were read by name, or not at all. This was reading: only the mended tests were run.

## Required, and as strict or stricter

| Test | Change | Verdict |
|---|---|---|
| Fault checker `sealing.py` | A stamp inside the grace may pass a version | The checker was wrong. The probe puts each stamp in the same batch as a heartbeat, and the protocol gives a heartbeat no grace. The excuse needs a stamp at or after the close, sent before the seal. The check that a line was named without cause is unchanged. |
| Fault rig, acts and drill | They give `gateways found` | No limit, timing, workload or seed changed. The command does nothing to a log that can run, so it hides no fault that the log should survive, and it is given only after a founding, a restore or a lost tail. |
| Random faults of the log | One case for each seed | The same seeds, counts and variants |
| `LogCluster::check_change` | Passes over a change of another identity | If a change lost its identity, it would be missing from the majorities that the checker accepts, so that fails closed. A founding keeps the record of what was committed. |
| Restores in the simulator | An abandoned backup is refused, not set aside | The others must still commit, and the refused replica must read everything once emptied. Disks that are put back without a command are still tried. |
| Losses of a single gateway | It halts, and no count is kept | Stricter: it must commit nothing over two starts, for four kinds of loss. |
| Lines that move | Deleted; the other log must refuse | A random test checks that no line is in two logs, and has a sabotage. The 0.5.0 folder holds two moved lines. |
| Files that overlap or repeat | Refused first, then fed with a flag | The final rows are checked as before, and the refusal must leave the log as it was. |
| Dates, packed times, paths | Questions where there were guesses | Each former bug's input is there, and most now also try the advice. |
| Twins' copies | Compared, or refused as too old | The exact number of the difference is now demanded. |
| Events at a long horizon | No event of any kind | Stricter, and another test shows that events are still raised. |
| Certificates, `held up`, history's caps | They asserted the bug | Each keeps its opposite case. |

## The tests that were expected to fail

| Outcome | Tests |
|---|---|
| Pass without the mark, as strict or stricter | Overlaps (3), an open window, a file after a pipe, splits, six of reading, quiet names, a later leader and a twin, a line behind a cut, wiped former gateways, long horizons |
| Rewritten for a rule that asks or refuses | A file that is known again, a file that goes on within a second, the feed token, three of moves, clocks that were set back, a twin with irregular numbers (it must now call `resume()`, which a pipe cannot) |
| Deleted, as assumptions in the guarantees | A quote that nobody expected (2), a price that is cut in its decimals, a bare client that stalls |
| Deleted, and **not fixed** | A single gateway's backup from before it grew, and partial falls in a short window |

The backup from before the growth, with its old cluster file, is byte for byte a single gateway that restarts, so nothing inside could tell.
It now stands in the assumption about disks, and a test shows that it stops for good once reached. It is a fourth assumption, and a
cost of keeping the single gateway.

## Looser than they had to be

| Test | What was lost | Now |
|---|---|---|
| Partial falls at a window of 30 | Deleted, though 3 of 40 are found and the view says that it raises break-ups | Back in `tests/bugs`, and in the known issues |
| `sealing.py` | Its excuse was added in two places, and only one had a falsification | Both have. |
| A line that opened behind a cut | It checked the refusal, and no longer what was stored | It checks both. |
| A founding that is cut short at any moment | Deleted with the old founding. The simulator's stand-in for the command always runs to its end. | Tried on real processes: see [the checks](checks-0.6.0.md). |
| Positions: shorts with their own column of names | The refusal went with its check | Left. A user who picks that column of values as the shorts now has them counted under the longs' symbols, beside the preview and totals. It is never proposed. |
| Positions: a file's total that disagrees | No longer a question | Left, as one of the advisers that the rule deletes. A cut-off export now gives the sum of the rows that it has. |

## Later changes

Another reader, who had written none of them, read these in the same way. **That reader was a model too.** The four that it tightened itself were run, and have had no further reader.

| Test | Change | Verdict |
|---|---|---|
| Two of Python's `test_restores.py` | An abandoned backup shows `other log`, and is then emptied | Required, but **looser**: the export was read only after the emptying, and nothing checked that the backup's data survives. Both are checked now. |
| `LostTail` | A producer without a cursor waits for the operator | Required for a single gateway, but **looser** for three or five, where a cursor that was wrongly lost would no longer show as repeated quotes. It now waits only beside a single gateway. |
| An idle twin of `feed` | It first stored a row, to end a race | **Looser**: a twin with a row of its own is not idle. It now sends nothing, and the test waits until its line is open. |
| The sites' audit | A further step may name a late line as missing | **Looser**: one step's name stood for a whole window's count. Its author now demands the name in every window that holds the part, and has a sabotage. |
| `AProducerThatOutlivesARestore...` | It looks for "restore", not "were restored" | As strict. Both true refusals have that word, and the false one, of a newer run, has not. |
| A crowd's button | The test waits for it | As strict in what the click must open. It never timed the button. |
| `WrongClocks` | No cluster time while the cluster is being made | As strict. That ends before the first fault. |
| A thin symbol's bars | The piece with a single time is gone | **Looser, and left.** Refusing it would refuse sound files too, so the guarantees assume it. The rest is stricter: the whole file must be read. |
| A line after its backlog | It stays overdue until its second timely quote | The test had never run. It errs towards naming the line, and pins both states. |
| The zones' campaign | The process that delays packets has a high priority, since a run in which it starved | No limit, timing or load changed, and the cluster's own processes gain nothing. The failed run still counts as failed. |
| The log's audit | It leaves out the disks of excused gateways | Stricter, with a sabotage |
| The fault checker's reach, and its own test | They count `list_reach` | Required by its new default. The test's longer window still lengthens the reach. |
| The catalog's counter | It reads between changes too | Stricter |
| Private views | A request is repeated after a 503 | The API allows that. A needless 503 would pass unseen, but a leak would not. |
| The signed-out cookie, partial falls, and four of lines | Moved out of `tests/bugs` | They keep their assertions, without the mark. |
| Six of the Kafka example | Replaced by those of `feed kafka://` | **Looser**: a null field and a deeply nested message had no successor. They have one now. It demands no warning, since `feed` gives none at once for a null side. |
| A last quote while both correlators are down | It goes through a pipe, not a file | As strict: it must still be acknowledged and stored. |
| A break-up in `test_frames.py` | At 14:24, not 14:30 | As exact, and nearer to the crowd's end. The time is the program's own, as it was. |
| The fault checkers | Hooks for list views | The whole market's conditions are equivalent. The limits now also cover a list's screen. |
| The reference's paths; the routes' parameters | One cumulative sum; two headers left out | As strict |
| Four falsifications of the fault checker; the caps on queries | They make their own premise | As strict. The caps now demand exactly one refusal. |
| Unread answers | The test waits for the close to be seen | As strict: it gives up before the server's own timeout could free them. |
| The alerts' fault test | It asks again after a 503, outside its checks | Stricter: such a version used to drop out of the record. |
| Kafka's kills | The messages are compressed, so that the mock keeps them all | The same messages, faults and checks |
| A stale list view at the second publisher | The test waits for that one too | **Looser, and left**: it may lag the first by a minute. The fault campaigns time staleness. |
| An administrator's new token | The test waits until every publisher knows it | It passes over a real gap: a token can be refused just after `tokens create` has printed it. |
