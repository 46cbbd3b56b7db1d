# Encoding quotes

Every quote is kept for ever on three disks. The aims were under 8 bytes a quote, and 3 M quotes a
second on under half a core of the leader. All times here are from one core of a 32-core AMD EPYC
(Zen 5) virtual machine that was shared with other jobs, at a load average of 20 to 36. Sizes are
exact; times are rough.

## Two forms

Producers send four plain columns (symbol, time delta, bid, spread) with one price unit, which any
language can fill. The leader decodes them anyway to check them, so it stores its own form, with the
log's own symbol numbers. Storing the producer's bytes would save the packing, but every run's symbol
table would become replicated state, and a reader could not start in the middle of the log. For the
same reason no batch refers to an earlier one's prices.

## What was tried

The first stored form was the wire columns through zstd level 1. I expected about 6 bytes, and
measured 8.08. The generator has penny stocks with four decimals, so one unit for the batch made every
price and spread a hundred times larger. And zstd fits one Huffman table to all the columns.

A throwaway program then sized the options on up to 2 M quotes. Bytes a quote, at 600 / 8,192 quotes a
batch; 600 is 2 ms at the desk rate. NSE is one real day of trades in the Nifty 50.

| Form | desk | stress | NSE | ns to pack (desk, 600) |
|---|---|---|---|---|
| 32-byte structs, zstd | 17.40 / 15.97 | 15.56 / 15.22 | 5.83 / 4.97 | 187 |
| Wire columns | 9.13 / 9.10 | 9.48 / 9.44 | 6.18 / 6.16 | 15 |
| Wire columns, zstd | 8.08 / 7.70 | 8.00 / 7.61 | 2.28 / 1.90 | 55 |
| Decimals for each quote: varints, zstd | 6.76 / 6.57 | 6.65 / 6.47 | 2.24 / 1.91 | 68 |
| And bids against the symbol's last: varints | 7.70 / 7.18 | 8.16 / 7.82 | 5.23 / 5.08 | 47 |
| The same: **varints, zstd** | 6.35 / 5.46 | 6.44 / 5.78 | 1.39 / 0.90 | 74 |
| The same: byte planes, zstd | 6.11 / 5.25 | 6.09 / 5.45 | 1.40 / 0.93 | 63 |
| The same: a zstd block for each plane | 5.53 / 4.28 | 5.80 / 4.65 | 1.44 / 0.86 | 104 |
| The same: fixed-width bits, no zstd | 5.58 / 4.90 | 5.93 / 5.62 | 2.43 / 2.57 | 29 (sizing only) |

Fixed-width bits look best on the generator. But one late or stub quote widens a whole column, they lose
on the real day, and they would be a parser of our own. Varints and zstd are a Protocol Buffers message
in a zstd frame, which anyone can read with libraries. A block for each plane is the next step if disk
matters more than that.

## As built

`bench_quotes [--profile NAME | --file F]` prints these. Nanoseconds a quote:

| Data | Batch | Bytes stored | Decode | Pack | Unpack | Book |
|---|---|---|---|---|---|---|
| desk | 64 | 7.93 | 33 | 149 | 26 | 13 |
| desk | 600 | 6.51 | 21 | 60 | 30 | 10 |
| desk | 8,192 | 5.56 | 20 | 48 | 29 | 11 |
| stress | 8,192 | 5.92 | 18 | 48 | 30 | 30 |

A follower unpacks and books each quote. The leader does all four, and books twice.

The book first took 58 to 65 ns at 40,000 instruments. I guessed at a stalled store-to-load forward in
the copy of a tick, and writing it field by field changed nothing. It was two dependent cache misses:
prefetching both brought it to 22 to 30 ns.

## On running gateways

Three gateways and `comove gen --history 0` on the same loaded machine, CPU from `/proc` over 5 s:

| Feed | Bytes a quote on disk, all told | Leader | Follower |
|---|---|---|---|
| desk, 300,000 a second | 6.6 | 0.33 core | 0.19 core |
| desk at `--rate 3000000` | 5.1 | 0.62 core | 0.25 core |

So the aim of half a core is missed. At the desk rate about half the time is in the kernel, for each
batch's sends and syncs, and `FeedOptions::linger` trades that against acknowledgement time. At 3 M a
second the profile is flat: varints in Protocol Buffers take about 30%, zstd 14% and the two books 14%.
The leader could skip unpacking its own records, which is about a seventh of its work. Beyond that it
takes the fixed-width form, or packing on another thread.
