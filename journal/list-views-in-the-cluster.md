# A thousand list views in one log

**The problem.** Eight views were the limit because each was part of the settings: every step carried them all, every judge computed
them all, the checkpoint allowed 42 MiB for each, and every follower was sent them all. A firm needs 4,096 that users make for themselves.
The engine that computes them has its own entry. This one is about where they run and how their results are kept.

## Who decides where a view runs

| Option | Why not, or why |
|---|---|
| Judges hash views onto themselves | It cannot follow measured cost, and judges that disagree on who is alive leave a view to nobody. |
| Judges hold leases in the catalog | Each renewal is a marked record, kept as long as history: 64 judges would write 5 million a day in an idle cluster. |
| **The leader, from pulses that are not logged** | Chosen. Only changes are logged. A new leader starts from the catalog, and gives each judge 0.6 s to be heard. |

A place is advice, and the log takes the first fitting result from anyone. So no fence is needed, and a wrong place costs only time.
These options were weighed on paper; only the last was built.

Judges send no pulse and follow no second copy of the steps until the catalog has a view. So a cluster without list views logs nothing new.

## How results are stored

The log finds an entry only by its mark, and an entry has one.

| Option, at 1,000 views | Records a second | To read one view's result |
|---|---|---|
| A record and a stream for each result | 1,000 | Only its own |
| One stream for all | Some tens | All 1,000 |
| **32 streams by a hash of the name** | At most 32 for each batch | About 31 |

- A stream's keys must rise, but results come in any order. So a key is at least the newest version in its batch, shifted left. A search starts
  at the version's key and has an end because only the newest 32 versions can get results.
- Members are positions in the list, so a result is useless without its definition. The catalog's own record of it is older than the results, and
  retention would drop it first. So the leader logs a definition again just before it ends.
- The checkpoint had under 30 MiB to spare. It holds only each view's last version and next group id, 1.8 MB at most. A gateway that has no last result in memory
  says which it is, and the follower reads it.

## Following another judge's result

A draft's ids and events depend on the result before it. Two judges may answer one version differently, so "follows version V" does not say
which answer. A judge therefore drops its later drafts whenever the committed bytes are not its own, and makes them again. It can do so only while its tape is at
that step, so the next step waits up to 250 ms for the log to decide. At a step of a second that wait is over before it starts.

A restored log can give the same version or revision other contents. So a proposal names its step's time of sealing and a hash of its definition.

## Wrong guesses

- The first design had a leader tell a judge to start afresh if the judge knew of a result that the leader lacked. A paused leader that has been replaced
  would do just that to both judges of every view. Now it counts only from the newest term that the judge has heard.
- A fed file waited for the whole market's views alone. Of 1,950 minute bars, three lists got 25 versions each: once a judge was 24 steps behind it skipped, a draft that
  skips waits 0.4 s for the other judge, and by then its version was no longer open. Now history waits while a list is 16 versions behind, unless the lists stand
  still for 10 s. A judge also drops drafts that the log can no longer take.
- Each draft had its judge's clock in it, so the second judge's was never the committed one. It unpacked every result on the node's own thread, and began again from it.
  The times are no longer stored.

## Isolation

A judge answers the cheapest views first, but takes the next step only when all are done. Filling the window of 10,000 symbols takes 0.5 to 0.6 s of
processor time, and a lost judge's 333 views about 3 s. So views that are estimated at over 50 ms have a worker and a tape of their own. And a step
waits only 50 ms for views to start filling: the rest start after it, while their other judges answer. One large view can still delay another.

## How far back

A longer reach costs every node memory and time to start, and keeps dead instruments listed. A reach for lists alone would avoid that, but needs a second
bound in each step, in retention and in history's tapes. So the default of `list_reach` is just 60 steps beyond the window, and four times that on bars in trading time.
The cluster file's reader fills it in, so old logs replay as they were.

## Not done

- A changed view at a step of over a second waits for the next close. Its newest version has a result already, and a second one would break the promises of order and of one answer.
  A version between two steps would keep both, but every client finds skips by adding the step. [A preview](lists-after-the-close.md#changes) now fills the wait.
- Room is counted from estimates. Only placement uses measured costs, and a judge with one core measures none.
- If a view is changed while several steps arrive at once, as after an outage, the version before the change may be skipped. That is now [rare](lists-after-the-close.md#changes).
