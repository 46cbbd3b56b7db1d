# The outside check of release 0.8.0

Session 4. **The tester was a model,** which wrote none of the product and changed none of it. It recorded clients on real processes in network
namespaces while nodes failed, and held each record against the promises. It read the product's code only to explain what it had found.

All of it ran on one machine of 32 cores whose load was 15 to 650. So it says whether answers were right, and nothing about speed.

**No acknowledged quote or confirmed change was lost, no group was false, and nothing private leaked.** Five wrong answers were found in recorders,
gains and alerts. Their authors fixed all five. Three results on the last code were read late with no mark, probably by the recorder's fault.

## The method

[`tests/faults/firm`](../tests/faults/firm) has six machines in three zones, over TLS, with five gateways or with three and a site. It knew nothing of what
0.8.0 adds to books, so these were added to every story:

- A broker sends numbered batches of trades, sends some again, reads gains, and marks alerts.
- It has two rules on losses, and one on the crowds of a residual list view. A crowd with two sides is planted every 45 s.
- Again and again it lends two books and a view to a client's team. The client puts rules on them, and is then revoked or unshared.
  Only then do one book and the view pass their limits. The other book passes at once, to show that the rules work.
- `watch --position` and `comove.follow` record two views, and are restarted every 3 to 25 s.

Residuals are recomputed by `tests/reference`, which the product's author wrote. All else is by the checker's own arithmetic.
It noticed 26 of 27 forgeries of one record. The other removes the broker's `ended` alerts, and that short record has none that was due by its
last version. In a longer record it noticed that one too.

## The promises

The last code is `8df9fcd2`. The counts are of seven stories on it: `restore` 71, `upgrade` 72, `blackout` 73, `medley` 74, `archive` 75, `revoke` 77 and `stutter` 78.
One line of the product changed afterwards, in `contest.cpp`, and was not checked from outside.

| Promise | What the record had to show | Checks | Outcome |
|---|---|--:|---|
| Durable | The export has each acknowledged quote once | 386,160 | Kept |
| | Each confirmed change is honoured by the next publisher asked | 11,145 | Kept |
| | Each batch of trades is kept whole, unless a restore dropped it, and a copy changes nothing | 7,379 | Kept |
| Replayable | A replay gives each live digest | 1,756 | Kept |
| True | Each group is a clique that can take no more, and a proven one has no larger rival | 8,607 | Kept |
| | So is each group of the residual view | 724 | Kept |
| | Each gain equals the sum over the exported quotes and the kept trades | 10,065 | Kept |
| Ordered | Results and skips leave no hole, across publishers, and each reason is true | 19,641 | Kept |
| Timely or marked | Nothing unmarked is read 2.25 s after its close | 14,277 | **Three misses,** see below |
| Never stale in disguise | No old result is served as current | 4,116 | Kept |
| One answer | Screens, each publisher's history, events and spells agree | 24,165 | Kept |
| | A recorder's tape equals history, also after restores | 3,492 | Kept |
| Faithful to the feed | A window that names no line equals the file's | 9,217 | Kept |
| Private | Strangers and dismissed users read nothing | 24,966 | Kept |
| | A dismissed user's rules raise nothing | 257 | Kept |
| Alerted | Each alert is recorded once, and reaches the webhook and Alertmanager under one id | 4,475 | Kept |
| | Each breach raises one alert when it is due, or the owner is told why not | 516 | Kept |
| | Each breach ends once, at its true version | 493 | Kept |

The three unmarked results were read 2.30 to 2.48 s after their close, with stated ages of 1,943 to 2,000 ms. Two came just after a restore. There the publishers
stamped a backlog at one instant, and the recorder then read it in turn, at up to 100 ms a message. So the delay is very likely the recorder's, whose screens
are threads of one Python process. The third was not traced. Earlier runs had up to 104 such results, the most when the machine was busiest.
The campaign `races`, whose screens are processes, had none.

## The upgrades

`faults.firm upgrade` runs 0.7.0 with a site or five gateways, list views, shares and a revoked token. That release's Python producers, C++ producer,
`gen`, `watch` and Python subscriber run throughout. It upgrades by the changelog, replaces every disk, rolls on to the made-up next release, and finishes.

| Code | Seed | Quotes | Outcome |
|---|--:|--:|---|
| `a54d8d99` | 46 | 3,763,200 | No breach. Four versions were skipped before the roll. |
| `46bc7b45` | 47 | 5,220,918 | Every quote was stored once. The check of the C++ producer's output failed, since it did not expect that client's warnings. |
| `8df9fcd2` | 48 | 4,364,072 | No breach, and no version skipped |

Each time every old result kept its digest and all its fields at every publisher, rights stayed, and the old `export` was refused.

## Earlier runs

| Code | Stories, by seed | Beside the findings below and unmarked results |
|---|---|---|
| `a54d8d99` | `calm` 3, `restore` 41 and 43, `stutter` 42, `medley` 44, `moves` 45, `archive` 51, `upgrade` 54, `deletion` 55; `races` | In `restore` 41 and `races`, changes of views got 429 on an overloaded machine, which ended `races`. In `moves` 45 all 100 Python clients fell 13 s behind, at a load of about 400. |
| `0eefa7b9` | `blackout` 56, `moves` 47, `relocation` 57 | Nothing. In `moves`, the 100 clients had 9,100 results, all in order and equal to history. |
| `cb513e83` | `blackout` 56, `revoke` 58, `clocks` 59, `ailing` 61; `races` | Nothing. `races` loses seals that judges have already had. |
| `46bc7b45` | `relocation` 57, `crash` 66, `machines` 63, `outage` 65, `thinning` 53 | Nothing |

Four more runs on the first code were starved or stopped to free the machine, and have no verdict. So was `deletion` 79 on the last.

## What broke

| Fault | Seen in | After its fix |
|---|---|---|
| `watch --position` and `follow` missed a restore if their newest mark came out the same again, and so kept void results. A small case left 61 wrong digests. | `archive` 51, `relocation` 57 | The small case passes, and so do the tapes of four stories with restores. |
| With the day's change for misprints, a long position of 1,000,000 that was bought at 250 and fell to 100 "lost" 1,500,000. | A test written from the new rule | It passes. |
| `ended` gave too early a version if several causes of one alert expired together, as after an outage. | `relocation` 57 | Not seen again, also with that seed |
| An owner was told of one outage twice, 51 ms apart. | `blackout` 56 | Not seen again |
| A rule that was put again during an outage raised a `resumed` of its own, once before the notice. | `moves` 45, `restore` 43 | Not seen again. It has no test of its own. |

The last three depend on timing, so their absence from later runs proves little by itself.

One fault was in the tests. The first fix gave Python's results a field by which the campaigns' checker knows a bare message, so `races` reported 280 false
breaches. That would have failed every light campaign in CI. The recorder now leaves the field out, and the same record then passed.

The tester's own checks were wrong several times: about gains after its last version, an inbox that went on changing, a rule whose every write a restore had dropped,
an interruption after the story's end, and the few results that a killed `watch` repeats. Each was corrected.

## Tests that their authors had changed

| Test | Verdict |
|---|---|
| `firm/alert_checks.py` | **Weaker.** Any shared name excused a missing alert, and no `ended` was checked. `breaches.py` replaces that part with the specification's rules. |
| The simulator's alert audit | **Weaker.** A notice that was told twice stayed open, and excused all that followed. Its author fixed that. The later `is_doubtful` is sound. It still does not check `ended`. |
| `test_alert_delivery.py` | As strict |
| `test_searching_history.py` | It fits the new files, but now damages only a volume's end. Damage to an earlier period is no longer tried there. |
| The books' count of requests | Read only in its author's note: 3 for 6. The changed test of a late copy is as strict. |
| `Moves.SendNobodyToAPublisherThatKeepsFailing` | As strict, with one more assertion. It no longer covers a screen that finds that publisher unadvised. |
| `ListsTest.ThePastIsReadOnlyOnceAScreenResumes` | The same assertion, by another path |
| The hand-made hellos of `faults/wire.py` and `test_private_views.py` | As strict |
| The simulator's audit of overdue lines | It treats a second leap as it does a first, as the specification says. |
| `DeepQueue.OnceItHasGoneALostLeaderIsReplacedAsSoonAsEver` | **Looser in time:** 200 ms for 110, since its author measured 152 with no queue at all. The first change allowed over 300, and was sent back. It now also bounds the patience. |

## Not checked

- On the last code: the campaigns, which were left to CI; `races`; and the stories `deletion`, `thinning`, `ailing` and `moves`. The last ended at once with seed 76,
  since it takes three publishers for granted and an even seed has two. The two small tests of the first two findings last ran on `46bc7b45`.
- The campaigns `together` and `arenas`, and the stories `drill`, `latecomer` and `restarts`.
- That publishers really asked screens to move. The story crowds them, but does not count the requests.
- A residual view of the whole market on a live feed, fitted factors, and rules on `deviations`.
- The bound of 1 s under one fault, except in `races`. Anything at scale, real disks and losses of power, Kafka, buckets and browsers.
