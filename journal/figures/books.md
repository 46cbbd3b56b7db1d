# Books and alerts

```sh
python3 bench/end_to_end/books.py --books 1000 --seconds 40 --set-up 20
python3 bench/end_to_end/books.py --books 0 --seconds 40 --set-up 20
```

The cluster, the `desk` market, 100 list views and 200 screens share one AMD EPYC machine of 32 cores. There is no TLS.
The 1,000 books hold a million positions, and take 50 trades a second by Zipf's law. Each comes with a rule on its loss in the whole market, and a rule on moves in a list view.
About once a second, all books are ranked. After 40 windows the market crashes. Each command ran three times, in turn with the other.

| From close to screen, before the crash | Without books | With |
|---|---|---|
| p50, ms | 14.6, 15.4, 14.1 | 15.3, 14.3, 15.6 |
| p99, ms | 21.1, 21.9, 24.9 | 22.9, 19.1, 22.1 |
| Cores of the two publishers | 0.05 | 0.26 to 0.27 |
| Their memory, MB | 60 | 274 to 277 |
| Cores of the three gateways | 0.97 to 1.13 | 1.23 to 1.31 |

The median p99 is 1% higher with books. Of 40 windows the p99 is the worst one's, so the runs differ by far more than that.

| With books, ms | Count in a run | p50 | Worst |
|---|---|---|---|
| From close to webhook, before the crash | 830 | 106, 93, 101 | 117, 98, 110 |
| The same in the crash, which fires all 2,000 rules at one version | 2,030 | 227, 92, 174 | 291, 182, 219 |
| A trade is confirmed | 2,750 | 5.6, 5.1, 5.6 | 99, 66, 82 |
| All books are ranked for a group | 40 | 42, 42, 47 | 81, 52, 69 |

Each run checks 30,000 exposures against numpy, which starts from the exported quotes and the confirmed trades: every book in ten groups, at two versions before the crash and one after.
The largest difference was 0.0000016, in answers that have six decimals.

## Twice the books

```sh
python3 bench/end_to_end/books.py --books 2000 --trades 80 --seed 2 --gen='--tails 4' --seconds 15 --set-up 35
```

These are two million positions and 4,000 rules, on a market with fat tails. The machine's host was busy, most of all in the first run, and there was no run without books.
All 60,000 exposures of each run were right.

| ms | |
|---|---|
| From close to screen, p99 | 48, 29, 19 |
| From close to webhook, worst before the crash | 230, 245, 201 |
| The same in the crash, in which every rule fires, for 8,200 to 10,200 alerts | 487, 363, 425 |

Books are not measured on several machines, on 40,000 instruments, or with many screens that rank them.
