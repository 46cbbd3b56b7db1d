# Nodes that catch up read from followers

**The problem.** In 0.8.0 a zone's return cost screens 2.9 s in one run on 15 machines, where its loss cost 1.0. The leader's thread was full, and sent 210 to 250 MB/s to the returning nodes.

| What a returning node did | Now |
|---|---|
| It took the whole catalog from every gateway, and so did every node whenever one link came back | Gateways withhold a copy of over 256 KiB and send only news. The node fetches from one follower, and only if no gateway's news continues its copy. A lane encodes it. |
| Each copy had the last 16,384 outcomes, also for a node that follows three entries. That held the loop for 6 to 20 ms. | A node is told only of its own changes. One that it repeats is answered from the gateway's memory, as before. |
| It read its window from a gateway drawn at random, or the next if that was catching up | Pages name the leader, which is asked last. A query that needs it goes there second, and no longer round the gateways. |
| The first page named 100,000 slots, in 9 to 26 ms | It is copied less, and took 7 to 15. Its step is now also decoded faster, which was not timed. |
| Each read of a stream walked all cached entries twice | An index, which only reads keep up |
| For one book or one list view, the loop decoded a change of 80 entries or a batch of 125 results | It skips the others undecoded |

With eight readers of the window, eight of the books and 40 of small parts starting at once, the leader sent 67 MB/s before, and 20 after, of which 17 are the load itself. That is one run each, with few quotes.
On 15 machines the worst screen of a zone's return took 398 ms, for 1,187 with 0.8.0 on the same machines. That is one run each, and has all of this release's changes.

## Choices

- **News that the copy has yet to reach is kept,** up to 64 messages for each gateway. Dropping it would leave out the leader for good, which is always ahead.
- **A fetch waits 500 ms** for news to close the gap, for a follower's greeting, or for the next piece. Then the next gateway is asked as well.
- A gateway that keeps recent changes could bring a copy up to date with no fetch at all. Not built: after all gateways return, a copy is in doubt and must be compared whole anyway.

## A wrong guess

I took doubt for rare, and left its path alone. But every restart of all gateways begins a new era. The run on machines showed all five encoding the catalog for each publisher. By the code, each publisher then forgot all positions, and read them again.
Now one follower sends it, unless a gateway has less than the copy. A publisher forgets only the books whose entry or trades differ: an entry has the nanosecond of its change, so the histories agree up to any that is the same.
In that run the slowest trade took 42 s through an outage of 23. What these two changes gain there has not been measured.

## Rankings

A ranking asked for 2,048 books at a time, or 200 beside rules, and polled those without a pause. A fold holds about 40 books, so each was read more than once. It now asks for all before it waits.
Queries begin in turn with the newest and the oldest request, so that folds and rules do not wait behind a ranking.

| 20,000 books, on one machine | Before | After |
|---|--:|--:|
| As they were 100 s of trades ago, at each of two publishers | 8.9 s, 9.0 s | 8.9 s, 8.7 s |
| The gateways' reading for that | 2.2 s, 2.7 s | 1.1 s, 1.3 s |
| The p99 of that run's trades | 127 ms | 186 ms |
| As they were 40 s ago, at a publisher that has just started | 0.9 s | 1.2 s |

**It halves the gateways' reading, and makes no ranking quicker,** which I had expected it to. Each is one run, so the last two rows may be noise or a cost.
By estimate, the time is that of four queries at once, each with about 70 books that a gateway reads one after another. I did not profile it.

## What stands in the way

- A returning gateway is still filled by the leader, as Raft has it.
- Each publisher that is asked about books reads the table of symbols from the leader every 2 s. That takes about a tenth of its thread for requests, by a profile on machines.
- Making 20,000 books takes 15 s on 15 machines, in 0.8.0 too. The 150 to 260 s that were reported for it also held 4,000 views (29 s), ten rankings by publishers that had no book in memory (42 s), and 40,000 rules (34 s).
  The benchmark's callers each wait for two round trips. A publisher's thread was 12% busy meanwhile on one machine.
