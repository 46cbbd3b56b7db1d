# What is read as one series must be one

**Problem.** Release 0.4.0 misread 12 of 48 new files with exit 0, and nine kinds that had been fixed came back with a
small change: a symbol that is a number, a venue headed `x`, a close five minutes after the first.
[The check on bars](unclear-bars.md) looked at the outcome, but ticks were still judged by their headings. For a right
correlation of 0.7052:

| The file | 0.4.0 gave |
|---|---|
| Venues under an unknown heading | 0.14 |
| Spot and a future 0.3% above it, under one symbol | 0.01 |
| Bids and asks as rows | 0.26 |
| A bid and an ask taken for two symbols | 1.00 |
| Swapped sides, of which only the locked quotes were used | -0.21 |

## The measure

For each column that was not read, take each row's move from the row before, and its move from the last row with the
same value in that column. In one series the second spans more time, and so is larger. If the first is much the larger,
the column tells series apart. The limit on the ratio of the sums of squares is 2 + 200/n for n moves. The quotes choose the
remedy: kinds whose spreads overlap are venues, and others need `--symbol-column` or `--where`. A known column of venues is
judged by the same measure, with the joined quote against each venue's own, which finds two markets under one symbol.

| Where to measure | Against |
|---|---|
| On the sample that chooses the layout | It is 5,000 cells, and a print off the market can be anywhere. |
| After the sort, as for bars | A quote does not carry its row, and ticks would need a second sorter. |
| Every row of every block | It hashes every unread cell. Not built. |
| In each block, 1,024 rows around the largest moves of the eight most restless symbols | Chosen. It can miss one quiet symbol among thousands. |

## False alarms were the hard part

The first version passed every made-up file. We then added columns that mean nothing, or follow from the price, to the
recorded Indian ticks and US bars, and it refused 2 of 50 single files and both of the long tables that had such columns.

| Refused | Why | Now |
|---|---|---|
| `PlusTick` and `MinusTick` | Trades bounce, and the direction says to which side | A series both rises and falls between its own rows |
| The change in per cent | Each value is a narrow band of prices | Negative numbers, and many decimals, are no labels |
| A random exchange, in 21 rows of a penny stock | Chance, once in some 450 windows | Under 20 moves in over three kinds prove nothing |

For the last we first doubled the 200. That lost a true case and kept the false one. A trade's `buy` or `sell` truly
splits it into steadier series, so that needs a list of words, the only one added. Bids and asks as rows called B and S
differ from trades in taking turns. At first the list had `0` and `1`, and excused the venue headed `x`.

## Columns that are one series

One column never under another, close above it, and not drifting away: that covers a bid and an ask, and any two or more of a
bar's prices, and it replaced the test for exactly four. We drew 150 tables of real US stocks for each of nine shapes, with
names for headings. It asked about 1 of 900 at true prices, and 6 of 450 rebased to 100, all 7 of them only 15 rows long. The old test
asked about none. Tables headed by tickers are not asked about, since two classes of one share do keep together.

## Times

An hour that comes twice was refused with advice to give the offset, which shuffled its two passes. The rows' order now tells them
apart. Blocks are parsed side by side, so one that holds such a time is parsed again once the time before it is known.
A session past midnight is refused instead: every later block would depend on the turn, and a trading day's date does not say
whether the evening before it was Friday's.

## Cost

Medians of seven alternating runs of `comove read --packed`, on shared cores at a load of about 60.

| CPU seconds | Before | Now |
|---|---|---|
| 9 M `desk` quotes | 1.95 | 1.90 |
| Indian ticks, a file a symbol | 0.30 | 0.32 |
| US bars, wide | 0.52 | 0.54 |
| The same, long, with four unread columns | 0.86 | 0.84 |
| The ticks in one file, with seven unread columns | 0.29 | 0.33 |

Only the last differed the same way in every set of runs. Keeping each symbol's last time for every row had cost a tenth on `desk`, so
epoch times, which cannot turn back, skip it.

The reader was not to grow, and did again: from 5,872 lines to about 6,350. The check replaced the search for changing words and the
test for four fields, some 75 lines. We looked at the other rules, and each catches something that steadiness cannot. An order book
split by side is still no price. Two daily closes near 100 are no steadier apart. A split of three for two is one move.

## The search for changing words came back

[The outside check](audit-0.5.0.md) read `ts,papier,bid,ask` with two symbols as one series, in 2 rows and in 20 of like prices. Steadiness needs moves
to measure, and we had lengthened the test's file until it had them. Asking only when words differ at one time would miss symbols that never share a stamp.
So a lone file of ticks whose symbol comes from its name is again stopped by any unread column of changing words, other than a venue. One symbol's trades with
conditions need `--symbol` for that.

## Folders and followed pipes

The same rule for every file of a folder would refuse a file a symbol whose trades have conditions, which is read rightly. What differs is the
other files. Conditions are shared by files under other names that cover the same time; symbols are not. So changing words stop a folder if no two names
overlap in time (`monday.csv`, `tuesday.csv`), or if a file's words take turns and no other name has any of them (`xetra.csv`, `paris.csv`). A contract that rolls
does not take turns, and references are too many. Still judged by steadiness alone: two venues' files with the same symbols under an unknown heading.
Reading each file's whole sample for words cost 20% on 50 small files with three unread columns, so a folder's file gives 128 rows.

`feed --follow` chooses its columns from one row and holds nothing back, so it cannot check first. It keeps its first 2 MiB, and gives them a file's checks each time they
have grown by half. It does not go on after that: a file that is refused is run again, but one odd print at noon would end a live line for every symbol.
Many looks are many chances to be wrong. We cut 300 streams from the Indian ticks, added a tick's direction and three random columns, and looked as the feed does.
Five were stopped, all for the direction, with about ten quotes a symbol or fewer. Waiting for 20 quotes a symbol left 1 of 300 other streams. It stops with `--ignore-column` as its remedy.
Crossed quotes stop a feed at four in five, where a file stops at one in four, as books are crossed before the open.

## A blind batch

The model wrote 35 inputs, with their true prices, before it read the code. They are model-labelled. Each changes a known kind: its language, order, encoding or layout.

| | Before | After |
|---|---|---|
| Right at once | 3 | 4 |
| Refused, and flags give the right quotes | 21 | 23 |
| Refused, and the file must be saved otherwise | 5 | 7 |
| Refused with no remedy | 1 | 0 |
| One symbol of five has swapped sides: exit 0, and the report names it | 1 | 1 |
| Silently wrong | 4 | 0 |

| Was wrong | The check now |
|---|---|
| Days of two like-priced symbols under `papier` | The words, above |
| A symbol written on its first row alone: 58 of 60 rows were skipped | Rows with no time or symbol count as unusable |
| 12:59 and then 01:00, with no PM | A third way for a clock to turn back |
| `Year` and `Week` as symbols of a wide table | A column that equals a part of each row's time |
| A remedy: `--skip-bad-rows` on tables pasted under their titles joined two symbols | The stretch since time last started again is judged as one more column |

"After" is not blind, so expect about one in nine of the next batch to be wrong again. The commonest refusal was for a heading of time that we do not know.
Two messages still miss their mark: dates such as `250203` need `--time-format`, which is not named, and a date column for each symbol is said to hold words.

## The reader is still larger

It had 5,872 lines in 0.4.0 and 6,390 before these checks, which took it to 6,560. Merging what was written twice brought it to 6,392: one loop for gzip and zstd,
one value for what times have shown, no second class inside the stream. We looked for rules that the general checks make needless, and found none. The rules for order books and
for headings named like fields refuse files of one row, where nothing can be measured, and tests hold them to that. No library would do the rest: our parsers of cells, times and prices are
the reader's speed. The other 500 lines would have to be a vendor's format, the sort on disk, or a check.
