# Requests that are refused, ended or kept waiting

Six faults at the edges of the system, each of which had been patched for a single case before.

## Unknown parameters

`?threshold=0.8` gave the result at 0.5 with status 200, because each route read the names that it knew.
One option was to note which names a handler had read and refuse the rest afterwards. That needs no table, but a
handler has begun its query by then, and a starting publisher reads fewer names. So there is one table
(`http/routes.cpp`), which also decides what is a route. A test compares it with `openapi.yaml`, which turned out to
lack `groups_first` on six routes. An empty value is refused too, since `?view=$UNSET` is the same mistake. `cluster`
may be empty, because the Python client sends that. The page's own address is not checked: it is the page that reads it.

## Fifty queries for an old hour

Fifty callers who each asked for an old hour's events all got nothing, and live requests got 503 for 145 s. There were three causes.

| Cause | Rule now |
|---|---|
| The two reading places went round all queries, 64 results at a time, so all passed the 30 s limit together. | The query with the least work left goes next. First come, first served would also finish some, but puts a trader's 300 steps behind every hour. |
| Nothing read the socket while a request was answered, so a query outlived its caller, who then added another. | A reply says whether it is still wanted, and twice a second the unwanted queries end. |
| All queries shared 64 places. | Queries about the newest versions have 64 of their own, and go first to the scene builder. |

A handle that cancels at once was the other option for the second. But answers and scenes are shared, and a lane may be
working on a query's memory, so each of those would have needed a count of its askers. Asking costs one `poll` a query.
A caller that only shuts its sending half looks as if it had left, and gets 503 if its query is slow.

## Timeouts and distance

A follower hung up 150 ms after it dialled the leader to pass on a result, so as to find a new leader at the next try.
A link takes three round trips to open, so from 50 ms on none did. A longer time would have held on to a dead leader.
The link is now kept for the term, which is what the timer stood for. Every other constant of time in `src` and the
Python client was then listed. Most only ask again, and still take the first answer. Those that give up:

| Wait | Round trips | Failed from | Now |
|---|---|---|---|
| `gateways`, `sites`: 1 s for a report | 4 | 250 ms | 1.5 s to open, and again for the report |
| `status`: 1 s | 3 | 333 ms | 1.5 s |
| Any dialer: 1.5 s | 3 | 500 ms | The same. Doubling it after a failure would slow the recovery from every cut. |
| A log's head, and the newest step: 2 s | 3 to 5 | 400 ms or more | The same |

Those limits are worked out, not measured. `status` said nothing while results had stopped, since every node was well. The
leader now names a view that is behind and has had no result for 10 s. A bound on the lag would have failed any backfill.

## One slow name

Asio looks all names up on one thread, and joins it at exit. A pool only raises the number of dead names that it takes.
Each name now has a thread while it is looked up, and a dialer that tries again joins the lookup under way.

## A lost SIGINT

`gen` once had not stopped 20 s after SIGINT, although it gives up after 3 s. So its handler had never run. A shell
starts a background job with SIGINT ignored, children inherit that, and the test can end before `gen` has its handler.
That failure was not caught again in the act, but a `gen` that is started so does lose an early signal. The program
now restores the default first of all. Nothing can cover the time before `main`, so the fixtures send SIGTERM.

## Recorded events

A replay searches anew, finds other groups of the same size, and so other events. Making it agree would mean reading the
results, which is no replay. `export events` does that, through the publishers' own detector.
