# A fall to the market's level raised no break-up

**Found by** a model that tested the fixes. It came from the second fix of [fixesF-1](fixesF-1-a-break-up-by-chance.md).

**How it showed.** At default settings, groups that fell from 0.8 to a market's 0.3 raised `broke_up` 7 times in 40. Release 0.4.0 raised 36.

**Cause.** The six standard errors were those of 60 steps, and were counted from the last listed correlation. A group stays listed while its fall dilutes the window, so that is near the threshold whatever its height was.

**Fix.** A fall is also beyond chance if all the known steps part into newer ones (120, 240 and so on) and older ones, a third and five standard errors apart, with the error of both sides counted. This only adds events, and each still has to lose a third in the newest steps. Counting from the highest listing was not tried: the highest of many noisy figures would bring the false events back.

| Groups that broke up | 0.4.0 | Before | Now |
|---|--:|--:|--:|
| 0.9 to 0.3, of 40 | 37 | 10 | 37 |
| 0.8 to 0.3, of 40 | 36 | 7 | 36 |
| 0.65 to 0.3, of 40 | 36 | 7 | 34 |
| 0.6 to 0.25, of 40 | 34 | 14 | 34 |
| 0.42 to 0.15 at a threshold of 0.3, of 20 | 6 | 1 | 6 |
| 0.75 to 0.3 in a window of 30, of 20 | 7 | 1 | 3 |

False events were counted in 20 replays of 3,000 steps each, with five groups of 8 that never change. "Without" is the code before fixesF-1's second fix.

| False events | 0.4.0 | Without | Before | Now |
|---|--:|--:|--:|--:|
| Five markets, windows of 30 to 300 | 1 | 286 | 0 | 0 |
| A window of 10 | 0 | 282 | 2 | 2 |
| Heavy tails (Student's t, 5), a window of 60 | 1 | 238 | 9 | 10 |

**Test.** `tests/e2e/test_partial_break_ups.py`.

**Cost.** A few more sums for a group that has lost a third. A window of 30 still misses more partial falls than 0.4.0 did, which `tests/bugs/test_results.py` shows. Taking 4.5 errors, or parting at 30 steps too, found no more of them.
