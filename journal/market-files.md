# What a row means

The first reader took care over how values are spelled, and assumed that each row was a symbol's
whole quote at the row's time. Real files broke that assumption with exit 0. On six made-up prices
whose correlation is 0.9997, release 0.2.0 gave:

| The file | Correlation |
|---|---|
| Daily bars stamped at local midnight, in two zones | -0.94 |
| A split, with the adjusted close beside it | -0.48 |
| Each venue's own quote | -0.75 |
| Newest row first, with equal times | -0.96 |

Respelling samples in hundreds of ways had found none of these, as none is a matter of spelling.
Figures below are from a shared 32-core virtual machine, at a load of 20 to 90.

## Stages

Blocks are parsed on several threads and in no useful order, and venues and sides need time order.
So they are joined after the sort. A fifth field for the venue would have been a second row type
through the parser and the sorter. Instead the parser numbers each pair of symbol and venue as if it
were a symbol, and marks a missing side with a price that cannot occur. The sorter did not change.

The report must be whole before the first quote goes out, which is before that join has run. So each
block joins its own rows once more, only to count what will be unusable. The count can be off at the
start of a block, where a venue's earlier quote is not known.

## Decisions

**Crossed venues.** A strict best bid and offer is unusable while crossed, so one venue that stops
quoting would end a symbol's prices. Dropping the older quote at once fixes that, but exchanges that
stay crossed would then take turns to set the price, which is the fault that we began with. We keep
the middle of a crossed market, and drop a crossed quote after 1 s. That second is a judgement: we
had no real per-venue file to tune it on.

**One side a row.** We first meant to treat its exchange column as a venue. In LEAN's tick files
it only names who holds the best price, so an old best would have stood for ever. A 0 also means
"unchanged" there and "withdrawn" in TAQ. We carry only when most of a sample is one-sided, and ask
when over a tenth of an undecided file is.

**The length of a bar.** The least gap in one file is wrong for a thinly traded symbol, whose minute
bars may be five minutes apart, and shifting it alone would break its correlations. So the length is
the commonest gap in the whole input, and all times move alike. They do not move if bars and steps
line up, which keeps stored times as the file has them.

**Daily bars.** "One row a date" looked like the definition, but also fits a symbol that traded once
on each of two days in a folder of ticks. It counts only at a step of a day. Otherwise most of the
stamps must be midnights; not all, as a download made during the day ends with that moment.

**Names of files.** No list of patterns covers every way to name a month, and stripping too much
would merge futures contracts. The times check the result in both directions: pieces of one
instrument follow each other, and different instruments overlap. The cost is that `nvda-2014.txt` is
now `nvda`, so its digests have changed.

**Wide tables.** Our first check looked only for the words of fields. Trying two dozen more layouts showed
five that still came out wrong with no word: `bid1,ask1,bid2,ask2`, a clock with no colons, row numbers,
`date,code,value` and numeric ids beside a close. The last two are recognised by their shape: each time
comes once with each id. That test at once took LEAN's bid size for a symbol, as it alternates between
two values, so in a long file it applies only to bars.

**Tiny prices.** Nine decimals made 0.00000000249 a constant. Scaling each symbol by itself would
give the right returns, but would store prices that the file does not have. They are left out and
named, and the message gives the flag that scales them all.

**Encodings.** The lists of signatures for UTF-16, Parquet, DBN and Arrow ran only after the search
for a header had failed, and in one Parquet file it succeeded. One test for a NUL now comes first.

## Libraries

Nanoseconds for one item, best of five passes over 300,000 generated rows:

| Job | Ours | Library | Kept |
|---|---|---|---|
| A 19-digit time | 21 | `std::from_chars`, 22 | The library |
| A row of four cells | 44 | Boost.Tokenizer, 390 | Ours |
| An ISO time | 96 | `absl::ParseTime`, 432 | Ours; the library reads `--time-format` |
| A price | 19 | `std::from_chars` to a double, about the same | Ours: cutting the double to billionths was wrong for 9,196 of the prices |

We did not try Arrow's reader, which Debian 12 does not package. zstd moved from libarchive to
libzstd, since libarchive gives no way to raise the limit that `zstd --long=28` passes.

Plain quotes cost a tenth more CPU than before (2.18 s against 1.98 s for 9 million), and files of
venues two and a half times as much. Wide tables were first a quarter slower, until each column kept
its symbol's number instead of looking it up for every cell.

The reader grew from 3,350 lines to about 5,500. Little could be handed to a library, and most of what
came is about markets.

## Real files

We ran both releases on sample files from the repositories of NautilusTrader, backtrader, yfinance
and LEAN, and compared every version's digest. They differed only for these reasons: five order books
are now refused, files with an adjusted close use it, names lost their year, and LEAN's one-sided
ticks, Binance's klines and Tardis's snapshots now give prices. The recorded Indian ticks and US
minute bars kept their digests. One yfinance file has adjusted closes that are negative or over 10^9,
which the report now says.

## Speed against release 0.2.0

| `build/bench_files read FILE` | 0.2.0: M quotes/s | CPU seconds | Now: M quotes/s | CPU seconds |
|---|---|---|---|---|
| 9 million `desk` quotes | 14.1 | 1.98 | 13.2 | 2.18 |
| The same in zstd | 8.3 | 2.48 | 7.7 | 2.74 |
| The same, each row given one of four venues | 15.7, ignoring the venues | 2.06 | 6.0 | 5.17 |
| A week of minute bars, as a wide table in gzip | 15.8 | 0.58 | 16.6 | 0.56 |
| A day of ticks, a file a symbol in tar.gz | 5.2 | 0.36 | 5.2 | 0.36 |

These are medians of five alternating runs on 32 cores that were shared, at a load of 74 to 86, so the
CPU seconds say more than the rates. Venues are joined on one thread, after the sort, and so miss the
target of 10 M quotes a second.
