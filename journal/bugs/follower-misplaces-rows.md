# `feed --follow` stored rows at other times than their file has

**Found by** a tester (a model), who compared `read` with `feed --follow` on 62 inputs. Release 0.6.0 does the same.

| It showed, with exit 0 | Cause | Fix |
|---|---|---|
| A wide table's hourly bars counted a step early | Only the first row could mark a stream as bars, and a wide table needs a gap for that | Its gaps are watched, and it stops to ask for `--bar-seconds` |
| Rows after midnight were a day early, and those after 12:59 were 12 hours early | Streams were spared that check | Each symbol's clock is checked at every row |
| A stream that began in the second 01:00 was an hour early | A file's check of that hour comes at its end | A stream may not start in it |
| No row had a usable price | The same | The run fails at its end |

**Cost.** A straggler that is 18 to 24 hours back without a date, or 11 to 12 hours back on a clock that has shown no afternoon, stops the line unless it has `--row-order oldest-first`.

**Left.** As with other bars, the first two rows are stored before their length shows. A stream that is silent for all the first 01:00 hour has [its own entry](follower-silent-through-an-hour.md).

**Test.** `tests/e2e/test_followed_times.py`.
