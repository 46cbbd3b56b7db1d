# One verdict for a change of the catalog

**The problem.** A profile of 0.8.0 gave the catalog and trades 121 of the leader's 700 ms a second at the broker's load. Its author thought that too high, since `bench_gateways` gave each batch ten conditions.
**It was too low.** The benchmark sent a change for each batch, with filler that no leader parses. A publisher sends a pool every 20 ms, with a stream, two conditions and an audit line for each desk, and folds a thousand books a second.
The benchmark now does that, beside 40,000 rules. The catalog then took 175, and 144 under the old load.

All figures are ms a second of the leader's main thread, by call chains, from one run of 10 s: five gateways with TLS on 12 cores of a shared machine, 20,000 books and 5,000 trades a second.
The changes went in together. Each row is the part of the profile that one of them is about, and the rows overlap.

| Part | Change | Before | After |
|---|---|--:|--:|
| Searching the entries | Each pointer has its key's first 16 bytes beside it | 47 | 13 |
| Late trades | Books are looked up only if a book or a fence has been written since `seen`. Trades are decoded only in books that two batches have in common. | 32 | 3.5 |
| Applying, in two ledgers | The leader works out an `Effect` once, and both ledgers share its entries | 59 | 15 |
| Decoding | A change is decoded once and not three times, and a book's charge needs no decoding | 29 | 6 |
| Telling followers of the catalog | The leader sends news a quarter as often, as the other gateways send the same | 32 | 20 |
| The same, once all links had threads | | | 3.5 |
| Filtering news | Entries are encoded in place | 7 | 4 |
| **All** | | **175** | **80, then 47** |

Followers still decide each change for themselves. The committed ledger takes an effect only while each committed change has the bytes that this leader logged.

## Options

| Option | |
|---|---|
| A hash index beside the tree | Not built. It helps no write, which needs the tree anyway. Copies would lack it, so a new leader would build one for 100,000 entries as it takes over. By estimate it would now save 5. |
| Abbreviated keys | Chosen. It serves all four sets and all copies. Names that agree in their first 16 bytes, kind included, fall back to the old speed. |
| Deciding on a lane | Not built. The loop reads the catalog at every seal and list result, and makes changes of its own in between. |

## What stands in the way

The goal was 25. Of the 47, searches are 13, allocation 11, decoding 6 and encoding 5, nearly all of it misses of the cache. That is 300 pools of about 17 entries and 17 conditions, and 2,300 writes of folds, in a second.
Half of the pools' entries are audit lines and most of the rest are streams. Going much lower takes fewer of those, which is a new format, or decoding on the links' threads.

## Periodic work

A checkpoint of this catalog holds the loop for 3 ms, and no callback but a seal or a reader's first page took over 10. So **I did not find** why seals were late every ten seconds in one run, or why three elections came 125 s apart in another.
A wrong guess: two hand-overs of a starved leader came 125.000 s apart in a trial of mine. But those fall on whole seconds, and no constant gives that period.
The period of renewals in 0.8.0 comes to about 125 s at that run's limit, but nothing that it did on the loop could take 100 ms.

Gateways did read both checkpoints from the medium every 5 s, which is 18 MB/s at 45 MB each. A large one is now read at 2 MiB/s at most.
