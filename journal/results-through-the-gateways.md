# List results through the gateways

Session 2.

**The problem.** On 15 machines a list result took 49 ms from the leader's log to its commit, in the median, and every gateway's loop was 50 to 80% busy for 150 ms after a close.
Each gateway looked each result up once for each caller, encoded it again for each, and sent it to all. So a publisher read every result ten times, for its screens and its rules.

## The roofline

4,000 results of 900 bytes are 3.6 MB. The leader must send that to four gateways, which takes 12 ms at 10 Gbit/s. With five publishers that follow all views twice, and two judges for each,
every gateway sent 12 more copies. So **the copies cost more than the log.** The loop itself needs a few lookups and a few copies of a kilobyte, which is 1 to 2 µs a result if the caches have the state.

## What changed

| Change | What it saves |
|---|---|
| Two gateways send a follower its results, and the rest stand by (`ListSources`) | Three of five copies. The leader sends none while two others keep up. |
| A result is encoded once, and appended to each follower's frame (`ListRelay`). A view has its readers in a list. | A lookup and an encoding for each caller, and a frame for each definition of a greeting |
| Proposals and records are parsed into messages that keep their memory | Most of `malloc` |
| One flat table with inline names has a view's chain and what a proposal is checked against | A dozen missed pointers for each lookup |
| The reasons for skipped versions are worked out once for a batch | A `Result` for each result |
| What is beyond a turn's megabyte is logged in the next turn | **It was dropped,** and judges repeated it 200 ms later: 12 to 19% of the results at 4,000 views |
| Shipped entries are borrowed | A copy for each follower, of quotes too |
| The search for stalled views keeps out of the 200 ms after a seal | A map of all views, whenever it fell on a close |

Nothing stored changes.

**Standing by.** Such a gateway still greets each new view, and every 20 ms says how far it has come. One that is 40 ms behind another, or behind a request, is passed over for 10 s. A gateway that takes over sends the last results
that it held back. So one slow source costs nothing, and in the simulator two that fall silent at once cost under 120 ms. Which gateway sends a result never bears on what it is.
The leader is no use as a hedge, since nothing is committed while it stalls. On 15 machines the others applied a result 2 to 3 ms after it.

## Figures

`bench/end_to_end/gateways.py` has five gateways with TLS, six judges that propose filler within 40 ms, and six publishers that follow all views, on 16 cores. Others compiled and tested meanwhile, so compare neighbours only.
"First" has the first, second, third, fifth and sixth changes, with hashed tables. "All" also has the session's other work, such as mimalloc. They were not timed one by one.

| Proposal to publisher, p50 / p99 ms | Old | First | All |
|---|---|---|---|
| 4,000 views | 41 / 68, without the 12% dropped | 19 / 48 | |
| The same, in turn | 59 / 110 and 56 / 100, without 15 and 19% | | 25 / 52 and 25 / 51 |
| 1,000 views, in turn | 3.8 / 5.9 and 5.0 / 8.3 | 2.1 / 4.0 and 2.0 / 4.5 | 1.7 / 6.5 and 2.3 / 4.7 |
| 1,000 views, on a very busy machine | 8.5 / 21 | | 13 / 48 |

The last row went the other way. It is one pair, and I put it down to the machine without proof.

**The aim of 2 µs a result is missed.** Under `perf`, in the 100 ms after a close with 4,000 views, the leader's loop worked 70 ms, of which about 30 are its usual work on quotes. That is 10 µs a result, and a follower's took 4 to 8.
A third is copying, a third lookups, and the rest the kernel, TLS and `malloc` for up to 32 records in each batch.

## Wrong guesses

- I took copies of a kilobyte and a hash lookup for 100 ns each. After a second nothing is cached, and each costs five times that here. Inline names cut `memcmp` from 9.5 ms to 1, but the lookups only from about 20 to 14.
- A loop's processor time in a second says little. Quotes come in larger batches while it is busy, so 4,000 views seemed to cost the leader 10 ms. Use the profile by time after the close.
- My first measure of a takeover read the follower's newest result, and so took 1,117 ms for 117. The sabotage test found that.

I did not build a parser that leaves a result's bytes in place. It would save one warm copy of several, and every new field would have to be added to it.

## Passing the leader by

Not built. On 15 machines, with "First" and the session's other early work, p99 was 127 in a calm and 193 over 39 windows with a slow leader, which now hands over. The medians of a list result were 17 ms when offered, 26 when logged, 51 when committed and 64 when heard.

The trial patch has judges send each result to all gateways, and two of those sync it and tell the publishers. It could save the 9 ms before the leader logs, and that part of the next 25 which is the leader's shipping: 30 at the very most.
But both of the long stages stretch with the bytes: the first 5% of the results are committed 17 ms after they are logged and heard 5 later, and the last 5% take 21 and 18. The bypass sends more bytes, since the log must still have each result.
It also needs a second agreement with its own recovery, the seal still needs the leader, and the trial gained 0 to 6 ms beside the other changes. So fewer bytes should come first:

1. The rules' follower could take one source, some time after the screens'. It is about half of the results that gateways serve.
2. What only judges need of a result could stay out of the publishers' copy.
