# Clocks, `status`, and an archive with one place down

Session 2. Only the chosen options were built, so the others are arguments. The tester was a model.

## A false 503 after a restart

Gateways that all start draw a new era, and tell the old one until they have. A reader takes that for "the log may have lost its end", which is right for its caches.
Three kinds of query also failed for it, and said that the end *was* lost. We had suspected missing settings, but the API refuses those requests earlier.
Such a query now ends as *overtaken*, and the API begins it again, in one place. Repeating inside each query would have kept a range from before a true loss.

## What `status` promises

[The first rule](what-status-promises.md) gave 0 with no feed, so a dead producer passed for a night. Each question now has its own flag.

| Asked by | Flag | No feed | One user's rule is stopped |
|---|---|---|---|
| Monitoring | none | 1 | 1 |
| A rolling restart | `--expect ready` | 0 | 0, or any user could stop a deployment |
| A script that waits for a start | `--expect up` | 0 | 0 |

For `ready`, a night is 10 s in which the leader has sealed no quotes. "No producer is connected" lost: that also holds just after the leader's restart by day, and fails for a producer that stays all night.
The price is that `status --wait` before any feed now times out. Giving `--wait` a weaker meaning would have kept such scripts, and made 0 mean two things.

## A producer's clock

| Option | Why not |
|---|---|
| `ClusterClock` in each producer | Three more links, the median again in Python, and the leader would learn nothing |
| The leader's time in each receipt | That is only a lower bound, so it finds no fast clock. |
| Shifting the stamps of `clock_stamped` callers | What is stored would differ from what was given. They get `now()` and `cluster_stamped`. |
| **A `ClockCheck` on the feed's own link, answered with the leader's bounds** | Chosen. A delay only widens the bounds, so a right clock is never moved. |

Our first version trusted the wall clock between two checks, so a step of it gave 250 ms of wrong stamps. Python now waits for a new answer after a step. C++ does not yet.

A gateway sees a fast source by its stamps. It cannot tell a slow source from a delayed one, so that shows only as lag, unless our client runs on the same clock.

## One of two places is down

[Session 1](archive-safety.md) made uploads wait, since a place's restore points could otherwise name objects that it lacks. Meanwhile a loss of all machines cost all since the outage began.
Now the state says which place lags and from where. That place gets no restore point until it is level, and nothing is released or deleted meanwhile, so its older points stay whole.
The two never lag at once. `restore` looks at the other place: it refuses if that goes further, keeps it if it is in reach, and says so if it is not.

Left: a place that answers and is full stops uploads as before. If it fills up while it lags, nothing expires until it is replaced.

## Smaller ones

| Bug | Rule | What lost |
|---|---|---|
| `restore` could not replace a mount point | The draft is inside the folder. One rename commits it, and whoever opens the folder moves the files up. | A marker that keeps the gateway from starting: the next restore would have to delete files that may be the operator's. |
| A restart of `feed` forgot Kafka's sides after 100,000 messages | It goes back to the oldest row in force. | Keeping them in the cursor, which has 4 KB. Having no horizon: one delisted symbol would make each restart read the whole topic. |
| A JSON quote of another shape was passed over for good | A message with no price, symbol or time in its column, and one elsewhere, is an error. | Reading it again as a first message: trades among quotes would stop the feed. |
| A lost `.history` lost a book, though `.entries` had it | Reads fall back on the entries, and mending packs it again. `restore` checks what the checkpoint rests on. | |
| `export` took damage in a peer's copy for retention | Any gap between quotes exits with 1. | Recording the cause in each copy, which is a new stored form for a mechanism that is to go. |

A pipe, a topic and `send_frame` still set no kind of prices for their line. That needs a field in the log and in both clients, and the check at the seam already keeps a false move out.
