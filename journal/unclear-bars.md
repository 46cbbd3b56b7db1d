# Bars that repeat, jump or lie a step apart

**Problem.** Release 0.3.0 read twelve small files of made-up prices wrongly, or refused them with no way on.
The right correlation was 0.7263 unless the table says otherwise.

| The file | 0.3.0 gave |
|---|---|
| A second close for one date | -0.20 |
| Symbols such as `600001.SH` under `ts_code` | One instrument |
| Daily bars stamped at 22:00 on the eve, with weekend rows, beside plain dates | 0.03 |
| Hourly bars under `close_time` beside others under `open_time` | 0.03 |
| Three days in pounds among pence; a split of five for one | -0.56; -0.22 |
| A holiday of 11 days | 0.55, for 0.9857 |
| One stock's eleven fields under Chinese headings | Eleven instruments |

Each earlier fix had looked at the headings and a sample, and each of these passed just beside one.

## One check on the outcome

Whatever mixes instruments, fields or units ends as a series that no instrument would have. So `BarCheck`
looks at the series: after the sort, it follows each symbol's bars, and stops at two bars for one time, at a
jump, or at daily stamps that differ. It replaced the search for a column of ids and the rule for files of one
column. A column of volumes that passes for a symbol now fails as a jump, in any language.

A quote does not carry its row, and 32 bytes a quote is what bounds the sorter. So on a refusal the input is
read again, to find the two rows and the column in which they differ. A pipe gets the symbol and the time alone.

The reader was not to grow, and did: from 5,525 lines to about 5,870. The check, that second reading and four
flags cost more than the rules that they replaced. We looked for more to delete. The check on split ratios
still catches three for two, and the check on files' names still covers ticks, so both stayed.

## How large a jump

We first meant to refuse any jump of 1.8 times, which catches two for one. The recorded US week has four
symbols that would trip that: a reverse split of 17 times, two true overnight falls, and a stock that trades
between 0.0001 and 0.001. At a step of a minute none of those makes a return, as each spans more than `max_gap`.
So up to a step of an hour, where returns are also clamped, it takes 3 times within `max_gap`. Other jumps are
only named.

Dropping the jump's return was the simplest remedy, but loses the day's true move. Dividing by the nearest
round factor gives 0.7263 for both files. The reader does that only when told to, since a true fall of half
looks the same. The column of previous closes in one of the files would have given the factor exactly, but
would have been one more vendor's rule.

## Fields in any language

The test for an open, a high, a low and a close ran only on tables of up to eight columns. We lifted that limit,
and at once refused ten rows of eight stocks that moved as one. What tells them apart is that an open and a close
change places every other row. Wider tables must now show that too.

## Holidays

| Option | Against |
|---|---|
| A larger `max_gap` at a step of a day | A stock that is suspended for weeks gets a catch-up return, and some closure is always longer. |
| The reader repeats each last price on the eve of the reopening | It stores quotes that nobody made, and a live line would differ from its file. |
| Prices do not age while no instrument has a quote | It changes returns, so it needs a flag in the recorded settings. |

We chose the last, and built only that. It needs no new state, as each listing already knows when it was last
quoted. It therefore forgives only the closure that has just ended, and not one market's holiday while another trades.

## Speed

Medians of seven alternating runs of `bench_files read`, on 32 shared cores at a load of about 30. The first
version's column is from an earlier set of runs, in which 0.3.0 took 0.57, 0.20 and 0.19 s.

| Seconds (CPU seconds) | 0.3.0 | First version | Now |
|---|---|---|---|
| 9 M quotes | 0.55 (2.19) | 0.55 (2.19) | 0.58 (2.21) |
| 2.7 M bars, wide, in gzip | 0.18 (0.55) | 0.25 (0.61) | 0.20 (0.58) |
| The same, long | 0.19 (0.84) | 0.32 (0.89) | 0.23 (0.84) |

Bars pass through a second sorter, so that a refusal comes before the first quote. The first version copied
each bar twice for that. The merge now hands over a run whole if no other overlaps it.

## Words for no price

A list of such words will always lack one (`ND`), so any text with no digit is now no price. Respelling four
samples in 230 ways found what that broke: a price in full-width digits was skipped, where it had been an error.
It is an error again. Nothing else was misread.

## Not solved

Two files with the same headings and hours, of which one is stamped with its bars' ends, look alike. Their
correlation at a lag of one step would show it, but markets in distant zones truly have that.
