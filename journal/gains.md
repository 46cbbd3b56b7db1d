# A book's gain or loss, and rules on it

Session 3.

**The problem.** A book lost $2.69M in 40 minutes, and its `loss` rule never fired: that rule limited a sensitivity. Nothing said which book was losing money.
The answer has to hold through trades, splits and nights, at any publisher, for 20,000 books with 10 million positions and 5,000 trades a second.

## Where the sums live

Only the chosen design was built. The others were weighed on paper.

| Option | Why not, or why |
|---|---|
| Log every book's gain each minute | 160 KB a minute, and a new stored format. It says nothing of names, and cannot start at another time. |
| Carry a cost basis in each revision | A trade's writer does not know the version that it will count from, nor the prices then. |
| Every publisher keeps all books up to date | 700 MB in each, whether or not anybody asks, and a restart still needs the log. |
| **Add up the log when asked, and keep what runs to the present** | Chosen. Nothing is stored, so nothing can be lost or disagree, and the past uses the same code as the present. |

Gains are linear. The ledger keeps one running total for each instrument, and books a trade against it. So a step costs nothing for a book, and a trade one look-up.
Books that are asked about later get a pass of their own over the log, which joins the live one when it catches up.

The price is the first question of a day, and every question with a past end: each reads that day's steps. That took 0.13 s for 300 steps of 4,000 instruments.
A whole day of 100,000 instruments is 2.3 billion returns, and was not measured. It will pass the API's 15 s, so the caller gets 503 while the pass goes on.
Minute totals of each instrument, kept on disk, would mend that for books that trade little.

A rule needs each of its steps, so it has a pass over the positions for each: 12 bytes a position, read in order. It rebuilds its steps from the log after a takeover, and keeps nothing else.

| `bench_gains`: 100,000 instruments, 10 million positions, one thread, on a machine with a load near 100 | First design | Now |
|---|--:|--:|
| Two rules a book: the first step, with the earlier days' deviations | 64 s | 18 s |
| The second step | 60 s | 5 s, before a change that spares books that have not traded this rebuild |
| Each later step | 2,128 ms | 172 ms |
| Sums: a step with 5,000 trades, and its share of the minute's marks | 4.7 ms | |
| Sums: every book's gain | 33 ms | |

The first design dropped a book's 500 earlier gains to save 80 MB, so each book's first trade and each second rule worked them out again. Keeping them gave the second and third rows.
Fetching rows ahead and wide vectors gave the first. The publishers share all this by shards. A guess that was wrong: that the pass over the positions would be the cost.

On a running cluster (`bench/end_to_end/gains.py`, `desk`, 200 screens, 16 cores beside other work), turns without and with gains:

| Books of 500 | p99 without, ms | p99 with | First question about all | Later ones: all books, one book (median) |
|---|---|---|--:|--:|
| 4,000 | 12.0, 15.4, 13.8 | 10.1, 15.2, 15.8 | 0.5 s | 34 ms, 6 ms |
| 20,000 | 13.2, 11.3 | 11.5, 12.8 | 2.5 s | 120 ms, 20 ms |

The means are equal within 1%, but single turns differ by a quarter, so this cannot rule out a rise of a twentieth. Those books did not trade.

## What a change of price is worth

Steps hold `2(b - a) / (b + a)`. Money is `value * (b - a) / a`.

| Option | |
|---|---|
| The steps' form everywhere | Built first. A bounce or a misprint cancels. A model that tested it found a long position that fell from 100 to 40 losing 86%, and one that fell further losing more than it was worth. |
| The exact form everywhere | Values do not follow prices, so each bounce between bid and ask would earn a long book money. |
| **Exact for gaps and beyond 10%** | Chosen. Below 10% the two differ by under a twentieth of the move, and by 0.05% of it for a move of 10 bp. A misprint of over 10% now leaves a false gain. |

## The rule in deviations

It follows the prototype, and leaves gaps out: a night is many times the first minute's usual size. Its steps go by the clock, so trading time changes nothing.
Each step's variance is that of the positions that it had. With the present positions for all steps, a book that has just been sold would show an endless deviation.

`bench/alerts/score.py`, with 300 books. Pairs are without and with `--trading-time`. Nothing was tuned.

| | Goal | 2023, last 15 days | 2022, last 4 days |
|---|--:|--:|--:|
| `move` above 4: share in the first half hour, plain | Under 20% | 3%, 9% | 3%, 8% |
| The same, market-neutral | | 4%, 8% | 0%, 0% |
| `pnl` at 3 deviations: worst half hours after 10:30 that are caught | 30% | 36%, 36% | 28%, 28% |
| Its alerts a book a day | 0.35 | 0.31, 0.31 | 0.49, 0.51 |

The 2022 week misses both goals for `pnl`. It has one to four earlier days, and two days of shocks. The prototype's own 300 books give 35% at 0.31, as it did.
The books matter as much as the year: a first set for 2023, hedged by one day's betas and with no index, gave 27% at 0.22.

`peace` loses 2,687,862 by 14:07, as in the prototype. Its z at 13:35 is -3.65, and not -3.57. The prototype divides the market's size by all the file's columns,
of which a sixth have yet to be quoted at the first open. With the instruments that are listed at each step, numpy gives -3.647 too.
On a cluster, the utilities at version 1689865200 have the prototype's 3.974 bp as `window_sd_bp`, which gives its -5,599 and 16,713. By the time of day those are 3.567 bp, -5,026 and 15,003.

## One breach, one alert

A cause was a group's id, so one unchanged position alerted 13 times in three minutes as its name moved between groups. Making the book the cause would hide a second crowded position
behind the first. So a cause remembers names: the book's largest position for a share, and up to 32 members for a move or a crowd. Only a sensitivity, in which every position counts, goes by the book.
The simulator's audit and the fault tests' checker were changed to that rule by its author, and still need a second reader.
