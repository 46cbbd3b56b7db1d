# Twin producers

Every role had a spare but the producer. When one died, windows waited for it, and then its symbols stood still until it was back.

## One rule

The leader already took one run by several connections and kept the first copy, for a producer's [second way](failover.md). Twins need only to share the run and its numbers. So
the run is a hash of a name that they are given, and the rest is a layer in front of the old rule, `TwinWay`. These designs were weighed, and only the last was built.

| Design | Why not |
|---|---|
| Two lines with the same quotes | It doubles the log, and a window waits for the slower. |
| A standby that takes over from the cursor | It needs a timeout, which is the delay that twins are meant to remove. |
| Drop duplicates by their content | Two equal quotes can both be real, and nothing shows a gap. |
| Each client aligns its own count with a stored anchor | The server would not change. But the logic is written once for each client, and one lost packet shifts every later number. |
| Batches carry the source's numbers | Chosen. |

Sequence numbers have gaps, since not every message is a quote. So a batch states the range that it covers, and a twin can say either "there was nothing here" or "I missed this". The first is
checked against the other twin, and the second is filled by it. Inside each client everything still counts from 1, and one small class translates.

## A twin that is ahead

A twin that joins a live stream starts beyond what its sibling has stored. Taking its quotes would turn the sibling's next ones into copies, and lose them. It has to wait somewhere. Holding its
batches at the leader needs memory and a bound, and holding them in the client needs a new state in every client. But every producer already sends again all that is unacknowledged when it hears of a leader.
So the leader drops those batches, and announces itself again once the gap is filled. No client has any code for it.

If nobody fills the gap, the line must go on. The numbers that it skips are logged as a range of refusals, so a twin that wakes up with them is told that they were not stored. Without that, its
receipt would have called them durable. When several are ahead, the lowest goes first. That also covers two twins that start together at different places.

## Comparing copies

The leader keeps 32 bits for each of the last 262,144 quotes of the run, which is 4 MB. A receipt covers only what its own connection has carried, since otherwise a slow twin would be
acknowledged before it had sent anything, and never be checked.

The comparison is not in the ledger, where it would add those megabytes to every checkpoint. So a single difference can pass unseen across a change of leader, or from a twin that is further behind than that. Twins that differ
in kind are caught at their next quote. One case could not be left to that: an exchange starts from 1 again each morning, and a whole day would have been acknowledged as copies. A copy that is stamped after
all that the run has stored is therefore an error, whatever is remembered.

The first version forgot the quotes when the last twin disconnected. Running one twin after the other, which is how anybody would try the error, then showed nothing.

The later twin gets the error, since the earlier one's quote is stored. The later may well be the one that is right.

## Ending

Stopping one twin for an upgrade must not end the line, so only the last to leave does. A new leader may hear one twin's end before the other has reconnected. That would have needed a timeout, had an end
been final. It is not: any twin brings the line back.

## What was measured

The first figures were from one machine at a load of 40 to 120. In 60 strikes no quote was missing, late or stored twice, and the seal's 99th percentile stayed under 10 ms.
The worst groups took 107 ms (killed), 153 (paused) and 184 (paused at a million quotes a second), with nearly all of their time after the seal. In the simulator, where nothing competes, 168 seeds of 20 strikes each kept every result within 100 ms.
[On separate machines](figures/failures.md#twin-producers) the worst took 40 and 46 ms, so the misses were the load's.

Killing a twin at a million quotes a second gave no figure. A generator that starts again makes its market from the beginning, and was not back within 7 s for the thirteenth strike. A second run
got through its ten strikes, and was stopped before its comparison had ended.

## What is left open

- A run's `history` is decided by the twin that opens it first. If all twins of several lines die and return with backlogs, the lines wait for each other as after a stall, and not for the 5 s of a backfill.
- Numbers start at 1, because 0 means "none" in a receipt. A Kafka offset needs 1 added.
- `feed --numbered` reads a row at a time, to learn which rows gave quotes.
