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
| The copy that each checkpoint takes | 0.8 to 2.0 ms | 9 to 10 ms |

## Wrong guesses

- The client trusted its copy for as long as the log's identity stayed. A lone gateway can lose its end and keep its identity, so the client now asks
  it for the whole catalog on each link, and asks any gateway when the era changes.
- The sabotage test, of a node that reads without confirming, found nothing at first. Its node read only between its own changes, and so never while it was cut off.
