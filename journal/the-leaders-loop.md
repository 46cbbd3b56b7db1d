# What keeps the leader's loop busy

Session 4.

**The problem.** At [the broker's load](broker-on-machines.md) a list's result took 53 ms from the leader's log to its commit, where the network and a sync need 7.

## What the machines' profiles say

We had looked only at the 200 ms after a close. Over the whole second, **the leader's loop is busy for 736 ms, and almost evenly.** A close's 4,000 results add about 30 ms, which take 100 when only a quarter of the thread is free.
Every stage of a commit waits for a turn of that loop. So the work to remove is mostly not the results'. These shares are by functions' names, from 10 s of one run:

| Work | ms a second |
|---|--:|
| Quotes: unpacking, checking, booking and packing | 130 |
| The catalog's ordered sets, probably for one condition for each traded book, checked in two ledgers | 125 |
| Waking threads, sending and TLS | 135 |
| `malloc` and freeing | 100 |
| The rest, in which no function has 25 | 245 |

Beside `malloc` stand the encoders of steps and of summaries, away from any close. Those are readers' queries. The gateway parsed each stored step into strings only to encode it again, and a summary copied all 100,000 symbols.
That probably also held up the log as a machine returned and its nodes read their windows. We have no profile of that moment.

In the firm's run **six of the sixteen traced seals at whole tens of seconds were 47 to 178 ms late,** and no other was over 33. The screens' worst windows in the other 560 s mostly fell there too. We did not find what has that period. It may be on the producer's machine, which was not profiled.

## Options

The rig is `bench/end_to_end/gateways.py` with 4,000 views, 20,000 books, 500 batches of ten trades a second and `stress`, on 16 cores, with syncs made to take 1 or 3 ms. This kernel has no `netem`, so it has no distance.
Others compiled meanwhile. Equal runs differed by a tenth in processor time and by half at p99, so only counts and large changes mean anything. Each figure is one run of 8 or 10 closes.

| Change | Gain by itself | |
|---|---|---|
| Steps and symbols are served as they are stored | Reading one window of 100,000 instruments took 1,921 and 1,859 ms of a lone gateway's loop, and now takes 289 and 271, with 6 s of its idling | Kept |
| While two shipments are uncommitted, the next waits until 2 ms after the last | The leader sends 5,300 messages a second for 7,300, and gets 4,000 for 4,800. Receipts take 0.7 ms more. Its loop's time did not change. | Kept, since messages cost more between machines |
| Two threads for links in place of four | The loop 720 to 664 ms a second, and the process 1,541 to 1,342 | Kept below 12 cores |
| One thread | Results took 24 / 63 ms, where two gave 11 / 37. This run also logged results every 3 ms. | Not kept |
| A large checkpoint is taken every 4 to 10 s | Not timed. On the machines each took 250 to 430 ms of other threads, and here its copy stops the loop for about 10. | Kept |
| One condition for a batch of trades | The loop 767 to 661, and results from 32 / 67 to 13 / 31, in runs some minutes apart | Given to the books |
| Huge pages for the heap ([patch](../experiments/huge_pages)) | Followers with them took 4 to 6% less than those without, in each of four clusters, and 50 MB more | Not kept: a core dump would have the whole reserved range |
| Huge pages for blocks up to 4 MB too | Faults of fresh pages took a fifth of the 100 ms after a close | Not kept |
| Entries always passed on (`queued_bytes` of 0) | 42 MB/s for 79, and results 6 ms later, in a run that also logged them every 3 ms | Not kept |
| Results logged every 2 ms, and a megabyte applied in a turn | 710 records a close for 825, and nothing else that showed | Not kept |

## On the machines

The next runs had these changes and the session's others, on other hosts. In the firm's calm a list's result was logged at 18 ms and committed at 29, where it had been 27 and 60, and the screens had 50 / 137 for 74 / 287.
Its 60 traced windows showed no period of 10 s. The broker's calm had 107 / 414 for 156 / 355, and two windows around hand-overs set that p99.

One cause was [a lost invitation](bugs/invitation-overtakes-entries.md). Also, eleven of the two runs' fourteen hand-overs for stalls began at 8 to 11%, and one left a sound host for one that then stalled for 26% of the time.
So stalls that have only just begun now count from 12%, and those of 8% only once the last 10 s had as much. That has not run on machines, and the logs do not say how many of those stalls would have lasted.

## Wrong guesses

- I expected a record for each stream in each millisecond to be dear. A busy loop already gathers five results in each.
- Handing over only from 8% stalled was in force already. In the firm's run the lead still came back to the same gateway by elections, four times in ten minutes.

## Left

Quotes take 45 ns each on the loop, in about eight passes. Packing and the leader's booking could go to another thread, but the sealer asks the book at every batch.
