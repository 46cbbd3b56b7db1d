# Telling followers of the catalog only what they need

Session 2.

**The problem.** Each gateway sent each follower a message for each change, with the outcome and whichever entries it followed. At 50 trades a second that was 8 to 14% of a gateway's loop
on 15 machines. Two more costs grew with the books. Finding an outcome went through the last 4,096, on the leader and for each open request of a client. And the first change
during a checkpoint, or under a new leader, copied all entries.

| Change | Why it is safe |
|---|---|
| News holds only the followed entries, and goes out at most every 10 ms. The first after a quiet spell goes at once, and so does all that is held at a seal, a probe or an outcome. | Each change is still an update of its own, so a copy skips none. News says which revision it follows. |
| A follower whose entries are unchanged hears the revision every 100 ms | An old `seen` or revision errs on the side of refusing, and `confirm()` brings the present one |
| An outcome goes only to the caller that sent the change | Clients send each change to all gateways. One that has applied it already answers from its outcomes. |
| An update is filtered and encoded once for all who follow the same prefixes | |
| Outcomes are hashed by id | |
| `SharedSet` holds the entries in leaves of 64 to 127 that copies share | A copy costs a pointer for each leaf |

`bench/end_to_end/gateways.py` has five gateways with TLS, 20,000 books, six traders that follow them all, and 40 other followers. Each row is one run of 8 s on 16 cores of a busy machine.
The changes were not timed apart, and the new build has the session's other changes too, such as mimalloc.

| Trades a second | Build | A trade, p50 / p99 ms | Leader's loop, ms a second | A follower's |
|---|---|---|--:|--:|
| 1 | New | 1.2 / 1.6 | 336 | 174 |
| 1,000 | Old | Over half had no outcome in 5 s | 767 | 576 |
| 1,000 | New | 1.3 / 2.4 | 629 | 390 |
| 5,000, and 4,000 list views | New | 3.7 / 43 | 902 | 565 |

I did not find out whether the gateways or the benchmark's clients gave out first in the old build.

**5,000 single trades a second work, but leave the leader no slack.** Results then took 43 / 75 ms from proposal to publisher, against 16 / 37 without trades. A trade costs the leader about 100 µs, most of it the kernel, TLS and
`malloc` for a commit and its messages. A sixth is the two ordered sets of its two ledgers, whose pointers miss the caches. The cure is several trades in one change, which the API does not offer yet.

That would also mend a limit. The last 4,096 outcomes are 0.8 s at that rate, so a trade that is repeated after a longer failover is answered as unknown. It is never made twice.

**Not built:** holding trades back after a close. It would put 100 ms on a tenth of them, and alerts need each book as it was at the seal.
