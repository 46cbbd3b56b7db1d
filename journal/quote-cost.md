**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# What a quote costs a gateway

Release 0.4.0's leader spent 350 ns on a quote at `stress` (40,000 instruments, 3 M quotes a second), and
three gateways 2.2 cores. A prototype that only decrypted rows of 12 bytes, checked and booked them, summed them
and encrypted them twice took 14 ns, or about 28 with the kernel's copies. This entry follows
[quote-encoding.md](quote-encoding.md) and [one-log-rate.md](one-log-rate.md), and reverses parts of both.
[seal-cost.md](seal-cost.md) has the seal.

All times are from a 32-vCPU Zen 5 virtual machine that nine builds kept at a load of 30 to 50. The same binary
varied by a factor of 1.7 from one minute to the next, even on cores that nothing else was pinned to. Sizes are exact.

## The profile

`bench/rate --profile stress --instruments 40000 --rate 3 --lines 1`, in ns a quote:

| Thread | Leader | Follower | What it did |
|---|--:|--:|---|
| Loop | 95 | 60 | A third on quotes; the rest is paid by the batch |
| Links | 99 | | Varints 30; the rest is TLS, system calls and wake-ups |
| Pack, unpack | 63 | 52 | Varints, zstd, and a wake-up for each batch |
| Book | 14 | 15 | |
| The log's writer | 15 | 15 | |

So there were two problems: about 280 ns of coding and booking over the three gateways, and about as much that is
paid by the batch, in the links and the log. This entry is about the first.

## Why the stored form changed after all

The plan was to try small changes first. We priced them, and none could get near:

- **Log the batch as it came.** It has 9.4 bytes a quote against 6.2 stored, so closed segments would have to be packed
  later. That is the same 36 ns, on three gateways in place of one, and idle time still counts as cores. Followers
  would still parse varints (22 ns), and each connection's table of symbols would become replicated state.
- **Drop zstd only.** Varints alone are 7.8 to 8.2 bytes, and are half of the time.

A varint costs the library about 5 ns, because its length is a coin toss for the branch predictor. So the aim became a form
with no branch that depends on a number. The earlier entry had rejected fixed widths because one stub quote widens a whole
column, and because they lose on a real day of trades. Both objections stood, and each has its own answer:

- **Patches.** A column has one width, chosen from a sample of 64 numbers. The numbers that need more are listed, and
  their places and high bits are columns of the same kind. That also covers skewed rates (few large symbol numbers), penny
  stocks (decimals are a column of width 0 with patches) and late quotes.
- **zstd stays for the lines where it wins.** The leader packs every 64th batch of a line both ways, and goes on doing so
  while zstd is smaller. We first looked for a rule by content, such as "under 3.5 bytes is regular data". Every rule had
  a gap (wide daily bars), and a trial has none.

Bids are still stored against the symbol's last in the batch, but through a table of 4,096 places that stays in the first
cache, in place of one by symbol that had to be cleared by a pass of its own. First bids and changes are two columns, so no flag is needed.

`bench_quotes`; bytes, then ns a quote, as varints and zstd / columns of bits:

| Data | Batch | Bytes | Pack | Unpack |
|---|--:|---|---|---|
| `stress` | 30 | 8.90 / 6.56 | 321 / 43 | 41 / 18 |
| | 300 | 6.83 / 5.52 | 55 / 15 | 31 / 6.9 |
| | 3,000 | 6.16 / 5.08 | 36 / 10 | 25 / 5.4 |
| `desk` | 300 | 6.83 / 5.33 | 55 / 14 | 31 / 6.5 |
| | 8,192 | 5.56 / 4.41 | 34 / 9.4 | 25 / 5.4 |
| A day of NSE trades | 300 | 1.90 / 1.79 | 49 / 21 | 25 / 7.5 |
| | 8,192 | **0.90** / 1.41 | 29 / 13 | 14 / 5.1 |
| US bars of a minute | 300 | 4.66 / 3.88 | 56 / 24 | 28 / 7.0 |
| | 8,192 | **2.52** / 3.32 | 41 / 20 | 19 / 6.1 |

We expected to match the old size, and were a fifth under it: zstd fits one Huffman table to all five columns.

## The wire did not change

Producers compile `feed.proto`, so the columns stay varints. `wire/varints` finds the ends of all numbers in 64 bytes at once,
and joins each with masks: 11 ns a quote with the frame's check, against 22 and 3. We had guessed at 5. BMI2's `pext` would
save about a third more, but the build has no `-march`, and Highway 1.0 has no such operation.

Two other ways were dropped. Declaring the columns as `bytes` is the same on the wire, but breaks producers that generate
their code anew. Rewriting the field's tag in the frame would have sent a private field on through a forwarding gateway. Instead the parser walks to the long
columns, and hands everything between them to the library to merge, which gives the library's result by construction. A test compares the two on damaged and on joined messages.

## Lanes cost more than they now save

Waking a lane and hearing from it costs 25 to 30 µs on these machines, which is what a batch of 3,000 now takes to pack. So the follower's
`Unpacker` is gone, and below 8 M quotes a second a gateway packs and books on its loop. That also saves the copy of each batch.

Overloaded, the largest part of the leader's loop turned out to be the lines' clocks: each ledger walked through every quote's time, and then counted the
late ones, the second time in memory that another core had just read. A batch now carries its oldest and newest time and its longest jump, and nearly every batch is judged from those.

## What came of it

`bench/rate` with logs in memory, on 15 cores shared with the producers, one run each. Both builds had the new producer, whose batches are 3 ms apart, and the new one has the
changes to the links and the log as well.

| | 0.4.0 | Now | Aim |
|---|--:|--:|--:|
| Cores of three gateways at `stress` | 1.80 | 0.95 | 0.6 |
| At `desk` | 0.73 | 0.52 | 0.35 |
| At 10 M/s, six lines | 5.6 | 3.2 | |
| Acknowledged there, p50 / p99 ms | 7.0 / 22 | 7.1 / 37 | |
| The most that one log took, M/s, two runs | 13, 17 | 26, 28 | 40 |

We had predicted 70 ns for the work on quotes in all three gateways, from the benchmark. Live it is about 150: unpacking takes 15 ns and not 5, and booking 8 and not 5.6. We think
that a batch of 8,192, which with its columns and the book is twice a core's own cache, goes to a shared cache that the builds keep cold, but did not measure that. Working on
blocks of 512 quotes would test it. The rest is the kernel and TLS. At the limit the leader's loop is full at 31 to 36 ns a quote, of which decoding, sifting and booking are half.

## One ledger: not done

The leader's second booking is about 8 ns of the 200 that three gateways may spend. Without it, a leader that steps down or answers
a query must first book what has come since a snapshot: up to 30 ms at `stress`, inside a failover. Followers could likewise skip unpacking and booking
altogether by taking the leader's checkpoints, which would save 35 ns. But then failover is that much slower, and nobody checks the leader's seals.

## Results overtake quotes

A result waited 3 ms behind 6,000 quotes, and 72 behind 142,000. In the leader it now goes ahead of batches that wait for a lane, but never ahead of a seal or of settings.
When a slice of entries is committed, its seals and early results go to the readers before any of its quotes is unpacked. That look-ahead
stops at any other record, since a final result must reach readers before the next version's early one. A slice is 256 KB, so behind a longer backlog a result still waits about 0.5 ms for each 50,000 quotes.
