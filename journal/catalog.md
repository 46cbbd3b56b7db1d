# The catalog

**The problem.** Views, their places, tokens and later books and rules must all be as durable as a quote, be honoured by every publisher
once one has confirmed them, and take `If-Match`. The log had only settings, which every step carries whole.

| Option | Why not, or why |
|---|---|
| A record, a book and a follower for each kind | Each would need its own retries, checkpoint field and catching up, and each edit of `record.proto` rebuilds everything. |
| A store beside the log | Two restores that must agree, and a server beside `comove up`. |
| **Named entries in the main log** | Chosen. The gateways know nothing of the values, except for views. |

Only the last was built.

- A change has conditions on revisions, and is decided as it is applied. So two publishers cannot give away the same room, and the leader needs no lock.
- It has a random id, and the last 4,096 outcomes are kept. A repeat is made once. One whose sender is further behind than that is refused as unknown.
- A node answers "made" only when most gateways have applied the change. `confirm()` asks most gateways, so it meets one of those.
  That gives read-your-writes at any publisher without the leader.

## What it costs the gateway's loop

Processor time, in four runs on a busy machine:

| | 1,000 views, 2.2 MB | 4,096 views, 16 MiB |
|---|--:|--:|
| A change, which looks at every entry's expiry | 0.04 to 0.13 ms | 0.6 to 0.7 ms |
| A copy | 0.8 to 2.0 ms | 9 to 10 ms |

Each checkpoint took such a copy. Now copies share their entries, so only a change that comes while a checkpoint is being encoded, or a new leader's first, pays for one.

## Wrong guesses

- The client trusted its copy for as long as the log's identity stayed. A lone gateway can lose its end and keep its identity, so the client now asks
  it for the whole catalog on each link, and asks any gateway when the era changes.
- The sabotage test, of a node that reads without confirming, found nothing at first. Its node read only between its own changes, and so never while it was cut off.

## After all gateways restart

One simulation in 48 had an alert a version early, just as all five gateways lost power. A trace of that seed showed the copies of the alerters and of the test's trader going back from revision 233,
to 231 and to 224. On real processes a tester then saw a publisher lose a confirmed change for good. Tokens, revocations, views, places and books all use that client. There were two causes.

- **A restarted gateway called itself current too soon.** A new leader knows how far the log is committed only once an entry of its own term is. Before that it names the end of its sealed files, and
  whoever had applied that much greeted followers, of steps and results too. A replica that is catching up now stays so until it has applied an entry of the present term.
- **The client took the first whole copy of a new era, and then any later update.** So one lagging follower set it back, and another gateway's next change jumped the gap. Now a change must have the next revision,
  or the client asks again. A copy goes back only if most gateways are heard and none has more, and a gateway's answer confirms nothing while the copy is behind it.

| `Blackouts`, seeds 0 to 7 | Seeds in which a copy went back |
|---|--:|
| Neither fix | 6 |
| The client's alone | 4 |
| The log's alone | 2 |
| Both | 0 |

With neither, 62 of 100 seeds failed, and 6 had a hole. The first guess was to restart the alerter when its copy went back. That would have hidden the one symptom and left the hole.
At first a majority with less was enough to go back. That failed 7 of 150 seeds, since followers apply a change after their leader. Now 300 pass.
If the only gateway that had applied a change dies at that moment, a copy can still lack it briefly. Nobody has then been told that it was made.
The price is one more commit before a cluster that has started serves its readers.
