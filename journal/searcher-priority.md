# What a searcher's priority costs the gateways

## The problem

Against `baseline`, the p99 of acknowledgements on `desk` rose from 7.4 to 9.9 ms in every run, while the
gateways used a third less processor time and the median did not move. We had looked for the cause in the
gateways, where most of the changes were, and found none.

## Finding it

We noted when in the second each slow acknowledgement (over 6.5 ms) had been due. About half fell in the
first 80 ms after a close, which is when the searchers work. Then one thing at a time was taken away, on an
idle 32-core AMD EPYC VM, in three runs of 15 s each:

| | p99, ms |
|---|---|
| As it is | 9.3, 10.2, 10.6 |
| The log on a tmpfs | 7.7, 8.7, 8.2 |
| No searchers | 5.7, 5.2, 5.4 |
| Searchers in the idle class, as at `baseline` | 6.6, 6.7, 5.9 |

So it is the move from the idle class to the batch class ([farm.md](farm.md)). We had reasoned that a batch
thread never preempts a gateway, and that is true. What we missed is the other direction: a gateway that wakes
does not always preempt a batch thread, and one acknowledgement takes about ten wake-ups. It happened with 24
of 32 cores idle, so the kernel evidently does not always move the waking thread to a free one.

## Options

Since Linux 6.12 a thread can ask for its own time slice, and a shorter one preempts a longer. That promised
the idle class's manners without its starvation. Acknowledgement p99 in ms, three runs of 12 s, 8 searchers,
on Linux 7.3:

| | 32 cores | Everything on 4 cores |
|---|---|---|
| **Batch** | 10.6, 9.8, 10.2 | 13.5, 14.0, 14.0 |
| Batch with a slice of 4 ms | 9.0, 9.8, 8.2 | 15.0, 13.6, 15.3 |
| Batch, and 0.3 ms for every other role | 8.4, 8.1, 8.1 | 12.8, 12.2, 11.6 |
| Idle | 6.8, 6.8, 6.9 | 7.1, 6.9, 6.9 |

All heard 8 of 8 searchers. The median time to a screen was within 5 ms in all of them.

Two more were rejected on paper. Going idle after the report and back for the next version needs a
privilege. Searching on in a second, idle thread would let a starved thread hold the graph when the next
update is due.

## The choice: batch stays

Idle is best on a machine that runs nothing else. But beside other jobs it was heard 5 times out of 88 where
batch was heard 59 times, and a searcher that is not heard costs the user groups. Batch costs 3 to 7 ms of a
figure whose target is 20, and nothing where searchers have machines of their own, as `plan` arranges in
large clusters. The slices gain 2 ms at most, by a raw system call that Debian 12's own kernel ignores.
