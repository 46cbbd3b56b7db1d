# Reading the files that people have

Figures are from a 32-core AMD EPYC (Zen 5) VM shared with other jobs, at a load of 27 to 35, on
30 million quotes (1.1 GB of CSV) unless stated.

## Order is only known at the end

Replay and feed need time order. Real files often lack it: the Indian tick archive is a file a
symbol, with 3,878 steps back in all. No reader can know that a file is sorted until its last row.

| Option | For | Against |
|---|---|---|
| Stream, and stop at a step back | One pass: 30.0 M quotes/s | A cluster is left with part of the file, and its log cannot be taken back |
| A reordering window | One pass | No window is enough for a file grouped by symbol. Not built |
| Always sort through a temporary file | Simple | 32 GB of disk for a sorted hour at desk rate. Not built |
| Hold what fits; beyond that, check and read again if sorted, else sort on disk | Every error comes before the first quote | 21.4 M/s in memory, 13.6 M/s in two passes, 5.5 M/s on disk |

We chose the last and kept the first as `--in-order`. The deciding reason was not speed but that a
bad last line should leave a cluster untouched. The cost is the wait before the first quote.

Each 2 MiB block is parsed and sorted on its own thread, and one heap merges the blocks. It copies
from a block until another block's head comes first, so a sorted file pays almost nothing. A file
grouped by symbol pays a heap operation for nearly every quote and reads at 6.6 M/s, below the
10 M/s target. Merging ranges of time on several threads would be the next step.

## libarchive does not check gzip's CRC

We assumed that a damaged gzip file would be an error. We flipped one bit at a time in a gzipped
file of 70,000 quotes: with libarchive 3.6.2, 70 of 100 flips gave an error, and **30 gave other
quotes with no word**. Gzip now goes through ISA-L, which checks the CRC, and a test flips bits in
gzip, xz, tar.gz and zip files. Reading went from 7.2 M quotes/s (one run) to 15.1 M/s.

That test found another case: libarchive's zstd writer adds no checksum, so damage to a `.zst` file
from `comove gen` can go unseen. The `zstd` program does add one.

## Times with no zone

The Indian ticks have local times and no zone. We could refuse them, use the machine's zone, or use
UTC. The machine's zone would make one file give different versions on different machines. Refusing
would guard against nothing much, since a constant shift changes the version numbers and no group.
So they are UTC, the report says so, and the one case where the shift is not constant across the
input, a mix of times with and without zones, is an error.

That archive also has 54,071 rows dated 1970-01-01 05:30, the epoch in India's zone. They are
skipped as any time before 1971 is, since a zone can move the epoch either way.

## Guessing

The rule is to decide only what the data proves. `1,5` proves a decimal comma and `1,234` does not;
`13/02/2025` proves the order and `01/02/2025` does not. Epoch units are told apart value by value,
because from 1973 to 2099 their ranges do not overlap, and one vendor changed units between years.

Wide tables were the trap: TS, BP, AP, T, LOW, MID and SYM are all spelled like headings. A short
heading in capitals therefore never makes a file long on its own, and `Date,AAPL,MID` asks for
`--layout`.

We re-saved three samples in 187 other ways. Semicolons, decimal commas, title rows, empty rows,
quoting and byte-order marks all gave the same quotes at the first try. What it changed:

- A row of units under the header was taken for the header, with a misleading message. It is now
  passed over.
- A spreadsheet's day numbers (45701.6) were "skipped as 1970". They now have their own message.
- `#DIV/0!` stopped the job. It is now "no price".
- `abc` beside `ABC` made a new instrument in silence. It still does, as symbols are text, but the
  report notes it. Lookalikes that differ in Unicode form alone are not noticed.

A column of remarks in a wide table is still an error, on purpose. Skipping text columns would turn
a long file with foreign headings (`Time,Papier,Geld,Brief`) into two instruments, Geld and Brief.

A second round, 315 variants of five samples, gave no crash and no misread number. But it only
respells what a sample has. Reading the parser and asking "what else is a bare number?" found two
silent misreads, both from telling epoch units apart by size:

| In the file | Was read as | Now |
|---|---|---|
| `202502111430`, a minute bar's time | Milliseconds: 1 June 1976 | A date and time, as 8 and 14 digits were. Epoch milliseconds in January to August 1976 need `--time-unit ms`. |
| `52200000` (ms from midnight) or `143000000` (hhmmssSSS) beside a date | Seconds: 1971 and 1974, each millisecond a step | An error, unless it falls within two days of that date |

The report did print those years, but the run succeeded. We did not guess between the two forms of
the second row: `43000000` is 11:56:40 in one and 04:30:00 in the other. Refusing every time before
1977 was simpler, and would have refused true daily bars of those years. The date is parsed only for
numbers that small, so other files pay one comparison.

## Speed

The first version read 4.3 M quotes/s on one parsing thread. A profile put 15% in the check for
"no value" words, whose `constexpr` table was not `static`, and 32% in finding cell ends and reading
19-digit times. Making the table static, scanning eight bytes at a time and dropping per-digit
overflow checks gave 5.5 M/s. pandas reads the same file at 2.4 M/s. Most of the lead comes from
parsing blocks in parallel, which needs only that a block ends at a newline outside quotes.
