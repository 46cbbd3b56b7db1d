# The clients of books and alerts

**The problem.** The screen, the command line and Python all have to load positions, and a misread file is a wrong answer for as long as the book stands.
The screen asks its user about each doubt. A nightly job has nobody to ask.

## Reading a file

| Option | Why not, or why |
|---|---|
| Only `symbol,value` | No broker or order system saves that. |
| The screen's reader, in C++ and in Python | Three copies of 1,100 lines, most of which serve a dialog |
| **One strict reader in the program, which Python calls as it does for quotes** | Chosen. Each doubt is a refusal that names a flag. A dict or Series needs no program. |

Of the 34 misleading sheets in `web/test/books`, it refuses 33 without flags, and reads the last one rightly. The price is that an ordinary long-only export needs `--side-column none`.
Those sheets found three faults in the first version. A row of quoted cells was split by the wrong separator. For a second table, the advice was to skip its heading, which would have read it under the first one's columns.
And `load` would have saved a consolidated book beside its parts, doubling the firm's total.

The first cure looked for a book with half of everything, which desks within a firm defeat. The screen compared each symbol's rows in the file's order, which a sheet sorted by name defeats.
Both now look for a book that equals a sum of others. In general that is the subset-sum problem, and solving it by elimination needs more symbols than books.
So they try, among the books that hold its symbols, every run and every choice of the nearest twelve.

No arithmetic finds a total whose parts are not all in the file. So a book whose name has a word such as Total, Consolidated or Firm is a question too. A total with neither sign is byte for byte an ordinary book.

## Repeating a trade

A `PATCH` gives new values, so it looked safe to repeat. But a client that gives up on a paused publisher goes on at another, and the first may wake and apply the old value over a newer one.
So every change has `If-Match`. Python remembers the last revision, and a book's only trader needs one request a trade. The command line needs two.

## The screen

Ranking 1,000 books takes 42 ms, and most screens have no book. So a page asks for a ranking only if its user may read one, and for alerts every 2 s only if they have a rule. Otherwise it looks every 30 s.
Tabs for local and saved positions would have saved room, but which one is open would show in the requests whether the tab holds positions. So the two panels are stacked, and cramped at 720 pixels.

## Faults and timings

`tests/faults/test_alert_delivery.py` works out the alerts that are owed from confirmed trades and stored results. It kills and pauses the checking publisher, kills the leader, all publishers and all gateways,
and starts Alertmanager late and pauses it. It does not kill Alertmanager, which keeps alerts only in memory. In its first whole run, 160 trades gave 156 alerts, and the failing webhook took 246 copies.

In a small trial of the benchmark, limits at 1.5 times each book's loss let only 23 of 40 rules fire in the crash. At 1.2 times all 1,000 do, and there are 830 alerts before it too.
An alert came 5 ms after the result with 40 small books, and comes about 85 ms after it with 1,000, and 190 ms with 2,000. So one publisher checks about 2,400 such books within 250 ms. That is not profiled. [The figures](figures/books.md).
