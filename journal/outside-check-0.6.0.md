# The outside check of release 0.6.0

A checker who had written none of the product listed the promises, recorded clients while machines failed, and held the record against each.
**That checker was a model.** It wrote its checks from the manual. It read the product's code to aim further faults, and to explain what it found.

Everything ran on one machine, whose load was 40 to 300 on 32 cores. So this says whether answers were right, and nothing about speed.

## The method

[`tests/faults/firm`](../tests/faults/firm) runs six machines and a spare as network namespaces, in three zones 3 ms apart, over TLS. They have five gateways, or three and a site.

- Two lines quote 240 known prices a second, with a market crash each minute.
- One user has nine list views, and changes one every few seconds. She has eight books with about seven trades a second, and 36 rules.
- Some 16 bare screens, `watch` and pollers read every publisher. A stranger asks for her things throughout.
- Alerts go to a webhook that refuses a third of all posts, and to Debian's Alertmanager.

A run has 400 to 2,700 results, and 300 to 1,700 alerts. The checker noticed each of 17 forgeries of a sound record.

## The promises

The last build is `5459bf7d`, whose C++ is that of `2d73cd08`. Its 14 runs had 13,117 results that were recomputed from the export, and 10,219 alerts.

| Promise | What the record had to show | On the last build |
|---|---|---|
| Durable quotes | The export has every acknowledged quote once, with its price. No cursor goes back, but by a restore. | Kept |
| Durable changes | After a 2xx for a view, book or rule, no publisher gives an earlier state. A book's past revisions are those confirmed. | Kept, **after a fix** |
| Replayable | `replay` gives each live digest, for the market and two lists. | Kept |
| True | Digest, edges, cliques, maximality and mean correlations, recomputed from the export. An exact search for each `proven`. | Kept |
| Ordered | Each screen's results and skips have no gap or overlap, across publishers. History bears out each skip. | Kept |
| Timely or marked | Nothing unmarked is read over 2.25 s after its close, unless its publisher was paused. | Kept |
| Never stale in disguise | `/v1/latest` gives nothing unmarked that is over 2 s old, also in a zone that is cut off. | Kept |
| One answer | Screens, every publisher's history, events and the search for spells agree. No shown result is denied. | Kept |
| Faithful to the feed | A result that names no line equals that of the source's own prices. | Kept |
| Private | The stranger gets nothing. A user gets nothing from 2 s after a revocation, an expiry or the end of a share. A late share shows no earlier list. | Kept |
| Alerted | One inbox everywhere. Each alert is true, is raised when due, and reaches the poller, `watch`, the webhook and Alertmanager under one id. A version that was not checked lies between `interrupted` and `resumed`. | Kept, **after two fixes**, but see restores below |

## Where features meet

| Story | What happens | Earlier builds | The last build |
|---|---|---|---|
| `upgrade` | Views move through a rolling upgrade. A machine is added halfway, one goes back, and the leader's zone returns on disks from before `finish`. | `7e67dc43` | Passed twice |
| `restore` | The log is put back twice beneath running publishers, trades and alerts. | `bb447483` | Passed |
| `revoke` | Users are dismissed while a zone is cut off or paused. The zone restarts behind the cut, on older disks. | `bb447483` | Passed |
| `crash` | Each zone is lost as a crash begins, and returns on its own, old or empty disks. | `bb447483` | Passed |
| `machines` | `add`, `drain`, and judges killed beside substitutes | `bb447483` | Passed |
| `archive` | The store fails with a zone. All machines come back from the archive, and then from a backup. | `7e67dc43` | Passed |
| `blackout` | All gateways, judges, publishers or machines are killed at once. | `bb447483` | Passed |
| `restarts` | All gateways are killed just after a dismissal, twelve times. | `de78692c` | Passed |
| `clocks` | The alerting machine's clock, or the leader's, is out by a day. | `bb447483` | Passed |
| `medley` | Fourteen of: pauses, empty disks, one-way cuts, a zone 70 ms away, and syncs that stall or fail | `bb447483` | Passed |
| `drill` | The archive is restored beside the running firm. | `de78692c` | Passed |
| `latecomer` | A view is shared after its list has changed. | `7e67dc43` | Passed |
| `thinning` | Retention takes old quotes, and every disk is then replaced. | `7e67dc43` | Passed |
| `deletion` | The same with old history | `7e67dc43` | Not run |
| `outage` | The store is away soon after a restore, while all machines restart. | `de78692c` | Not run |
| `relocation` | An archive is moved while a zone is lost, among four restores. | `de78692c` | Not run |

## What was found

| Find | Seen | Now |
|---|---|---|
| **After all gateways restarted, a running publisher skipped confirmed changes,** until the same key was written again. It could have missed a revocation so. | A view was served at revision 951 for at least 4 s, when 968 had been confirmed. | Fixed in `eb39abc3`. It showed once in about 50 such restarts, so the clean runs since prove little. The simulator now checks it. |
| **A publisher's wrong clock misdated all later alerts,** since their ids only rise. It also refused sound tokens. | After 12 s of a clock a day ahead, Alertmanager refused all 625 later alerts. | Fixed, and seen to hold |
| **A drill paged the real firm.** The restored copy kept the destinations. | 36 false alerts | `restore --drill` drops them, and was seen to. |
| After a restore, quotes that are fed again can raise a delivered alert under a new id. | In most runs with a restore, up to 85 times | **Open,** and now in the guarantees. A receiver that drops repeats by id sees both. |
| The campaign `arenas` fails its own check that judges use rings. The gauge that it reads now adds up overlapping rings. | 4,360 slots, for 4,000 instruments | **Open,** and only in the test |

The campaigns `together` and `arenas`, which CI does not run, ran once at `d34b2238`. Their checker found every promise kept and every limit met, over 5.2 million quotes.

## The checker's own mistakes

- It reported that one book stops all deletion under an archive, for good. Its trial had lasted 130 s. In one of 34 minutes, the old quotes went after 18, and the book stayed.
- It counted steps without a result towards a rule's rearming, and took a restored site's export for the first arrival of its quotes. Both gave false breaches. The checks were corrected, and the same records then passed.
- Its first stories of retention deleted nothing, since `feed` had refused their filling. They now check that.
- Eight runs on the last build had the lowest priority, left by a build, beside a load of 250. Four could not make their first token, one stopped at a silent node, and three were ended. They count as not run.

## Not checked

- Any goal of speed, the firm's load, real machines, or a real loss of power. Disks were in memory.
- Whether groups are the largest, unless proven. Robust, emerging and trading-time views, horizons and splits.
- A silent source and twins, but for what `together` has. Kafka, single sign-on, sessions, the screen and the audit trail.
- An archive in a bucket, a damaged one, and an old cluster that returns after `--take-over`. Every archive here was a folder.
- Rules on events, the 65,536th alert, and the upgrade from 0.5.0.

## A second reader for the changed tests

This was reading, and none of these was run for it. [Earlier changes](changed-tests-0.6.0.md) had other readers.

| Test | Change | Verdict |
|---|---|---|
| Kafka's kills | The messages are gzipped. | As strict: the same messages, faults, seed and comparison. Plain messages no longer meet these faults. |
| The alerts' fault test | It asks again after a 503, and groups that are warming up owe alerts. | Stricter. Its set-up once wanted 201, and now takes any 2xx. |
| The Python client's record | `move_sd` is left out if it is `None`. | As strict. A client that lost the figure would still differ from the bare screens. |
| The simulated zones | A sender that is no gateway has no zone. | As strict. Delays between gateways are the same. |
| `skips.py` | A result of a restored log does not refute an earlier notice. | The checker was wrong. The excuse needs both a lost tail and a later decision. |
| `promises.py` | The crowd is excused before the run's first version. | **Looser,** for those seconds. All other screens are still held to the limit then. |
| `support/api.py` | Every request waits out a 503 that says the gateways are out of reach. | **Looser.** Such a refusal without cause now passes unseen, if it ends within a minute. |
| A gateway that is not overloaded takes over | The leader is paused, where it lost power. | The same limit, with **a narrower fault.** Another test has the loss of power under overload. |
| A share does not open earlier lists | The owner's control is excused for the new definition. | As strict about privacy |
| The sites' audit | After a timely first part, a late one is named as missing, and not counted. | Required by the new rule, and as strict: every window must name the line, and a count is a breach. |
| The simulated trader; new tokens; pages of alerts; a brief election | They no longer forgive a bug. | Stricter |
| Rights for `POSITION` and `status`; the audit trail's wording | They follow the product. | As exact |
| The quote codec and its fuzzer; a cell's error | They cover the new forms. | As strict, though the damaged batches are now shared between two forms. |
| The caps on queries; the checker's falsifications; the list editor | They make their own premise. | As strict |
