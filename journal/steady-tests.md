# Tests that failed by chance

Session 4.

**The problem.** CI refused a session's work because one click on a checkbox of the list editor did not take. Seven other browser tests had failed once, at a load of 300.

## The click

The guess was right. A preview comes 150 ms after a paste. It removed the line "not seen in the feed", the centred dialog shrank, and the 13-pixel checkbox moved by 17.
With pauses of 0 to 190 ms between the paste and the click, 1 click of 20 was lost. A user could lose one too.

| Option | Verdict |
|---|---|
| The test waits for the preview | It leaves the bug to users. |
| Tests click by script, in one step | No click can miss, so no test would ever find such a bug. |
| **Nothing that arrives by itself moves a control** | Chosen. A dialog hangs from its top, keeps room for its list or preview, and has its messages below its buttons. |

The dialogs of books and rules had the same fault, and the rankings of books and of a book's causes changed order under the pointer. Four new cases fail on the old program.
The dialog of a file's columns still changes once, if it is opened before the feed's symbols have come.

## The other causes

Load alone finds little, so a scratch plugin disturbed the browser tests in three ways: random delays of up to 0.7 s in each request, fixed ones of 0.3 to 1.2 s, and pauses of up to 1.5 s before 15% of the driver's commands.

| Cause | Seen in | Fix |
|---|---|---|
| A file's tests share one feed, which ended after 10 minutes. All later ones then waited in vain. | 10 tests of one slow run | `start_feed` lasts for an hour. |
| A row was replaced between being found and being pointed at. | 1 | `point_at` goes by the place, and the test waits for its own view. |
| The range of history was read before it had come. | 1 | The test waits for it. |
| Midnight could fall within the tests of a day's gains. | By reading | Their browser's zone makes it about noon. |
| Controls were used without waiting for them. | By reading | `click`, `type` and `select` wait until the control is on show, enabled and not busy. |

The first probably explains the earlier failures at a load of 300, but their output was not kept.
Four more tests failed at about one time, at a load of 350: two scripts timed out after 30 s, a page was not live for 60 s, and a publisher lost its gateways. We took that for starvation and changed nothing. All four passed in three later runs.

**A wrong guess.** `test_moving_screens`, the killed restores and `test_searching_history` were suspects. None failed.

## Runs

All were on 32 cores that others were using.

| Tests | Disturbance | Load | Runs | Failed |
|---|---|--:|--:|---|
| Browser, 170 | None | 100-200 | 1 | 0 |
| Browser, 170 | Random delays | 230-350 | 1 | 2, as above |
| Browser, 170 | Fixed delays | 60-350 | 1 | 10 and 4, as above |
| Browser, 171, after the fixes | Pauses, then pauses and random delays | 40-150 | 2 | 0 |
| 69 of them, with those 14 | Fixed delays | 70 | 1 | 0 |
| All others that use `start_feed`, 358 | None | 60 | 1 | 1, every time: its reader lacked a new field |
| `e2e`, `operations` but for the packages, `bugs` and Python, 2,094 | None | 50 | 1 | 7, whose program had not been built. They passed in the last row. |
| The suspects and recent tests of gains, trades and the inbox, 113 | None | 30-50 | 3 | 0 |
| Recent tests of restores, containers and known bugs, 101 | None | 45-150, on 10 cores | 3 | 0 |

The fault campaigns were not repeated here.
