# A row's date depends on the row alone

**Problem.** In 0.5.0 a sample of a file's rows chose how all of them were dated. So a row had one time alone and another in its
week, and a file that grew was stored again. Five known issues were of this kind, and each fix of one case had brought another.

**Rule.** More rows may turn a question into an answer, but never one answer into another. A row's date comes from the row, the
headings, the path and the flags. The sample only decides what is asked. `tests/e2e/test_cut_files.py` cuts each test file at every row.

| Case | Tried or weighed | Chosen |
|---|---|---|
| UTC stamps at a step of a day | A week that starts on Sunday evening: it misdates Friday's bar of a Saturday session, and a market that trades from Sunday to Thursday. Asking about every such time: it refuses ticks and western midnights, which were read rightly. | Ask at the quarter hours from 10:00 UTC on, which are the eastern midnights, unless the rows are intraday. The answer without a flag is always the UTC date. |
| A date in the path | Only under a vendor's name: it refuses `AAPL_2025-02-11.csv`. | A path's only date is used. A second date, in the path or in a column, is a question. |
| Packed dates | Three such days in a sample: it missed one day's file. Asking for each file: one thin symbol would stop a folder, and about 4% of the epoch seconds from November 2023 to April 2024 read as `YYMMDDHHMM`. | Each number is tested until one is no date. That settles the input's others within 100 days. A time of today is an epoch time, so a live line does not depend on the luck of its first row. |
| A clock that turns back | Telling late prints from a second pass by the shape of the steps, in any weekend night of five months: 60 lines, and it missed half an hour. Asking at any step back: it refuses ordinary ticks. | The time zone database says which hours come twice. In those, a step back of over a minute is a question. |
| Archives | libarchive's skipping seeks past a tar file's end, and fails on a sound 7z. It also passes over a zip's damaged entry, and all but one of joined archives. | Every entry is read. Each format's own end mark, count and size are compared with what was read. |

**Cost.** Eastern midnights in UTC now need `--zone` even in a whole week, and so do closes stamped 21:00Z. A folder of ticks under a dated folder needs `--date-pattern`.

**Left.** These still depend on other rows, because asking would refuse ordinary files: the order of equal times in a file that
proves to be newest first, and what an empty side means.
A path whose only date is an expiry cannot be told from one that is named for its day. The report says that the date was the path's.

## The length of bars

Rows bound a bar's length only from above: hourly bars are also minute bars of a thin symbol. So any answer that moves them rests on evidence, and not on proof.

| Option | Outcome |
|---|---|
| Never move bars without the flag | Exact, and the least code. It refuses hourly bars from 09:30 and minute bars at the default step, which are ordinary. |
| Ask about every file with a single time | It refuses a program that sends each minute's closes as they come. |
| At a step of a minute or more, ask about bars that are longer than it | Built, and taken out. A single time then never differs from its file, but sound 5-minute and hourly files were refused. |
| Move bars only by a gap that has come four times more than any shorter one | Built, and narrowed. It refused every small sample of regular bars. |
| **That lead only for odd lengths, and a lead of two for those that vendors sell** | Chosen. Two equal gaps of 2 or 3 minutes are what a thin symbol often has. |
| **Uneven gaps are minute bars if only a minute divides them all** | Chosen. No further row can make such bars longer, so it is an answer and not a question. With a longer divisor it is a question, if that length would move them. |

A symbol that skips bars with perfect regularity, and a single time, cannot be told from ordinary files. They are in the assumption that a file is whole.
