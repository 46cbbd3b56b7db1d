# Returns of over 10%

Release 0.2.0 clamped every return at 10% as it sealed a step. The clamp did two jobs: it limited
what one bad price can do to a window, and it kept returns within 10^6 units, so that 3,000 products
sum exactly in a double.

On six made-up daily bars with a crash in them, it gave a correlation of 0.899 for a true 0.975, and
reported the group's move as +2,328 bp when it was -870. The falls were clamped and the rises mostly
were not, so even the sign was wrong.

## Where such moves are ordinary

We counted returns of over 10% in a week of one-minute closes of 2,761 US stocks and funds, resampled:

| Step | Returns | Over 10% | Share |
|---|---|---|---|
| 1 minute | 2,179,428 | 20 | 0.001% |
| 5 minutes | 690,284 | 27 | 0.004% |
| 15 minutes | 266,680 | 31 | 0.012% |
| 1 hour | 72,791 | 46 | 0.063% |
| 1 day | 10,672 | 158 | 1.5% |

At that last rate a window of 300 days holds four for each instrument, and a window of 300 hours one
for every five instruments. So steps of up to an hour keep the clamp and count it, and longer steps
have none. We did not measure steps between an hour and a day, or any market but this one.

## Keeping the sums exact

A return is a change over the mean of its two prices, so it is under 200%, or 2 * 10^7 units.

| Option | Result |
|---|---|
| Let the sums grow | Products of up to 4 * 10^14 pass 2^53 after 23 steps. The kernel would need integers or a second word. Not built. |
| A unit of 2 * 10^-6 at long steps | Our first choice, as it changes one constant. On ordinary daily moves of 0.4% it turned 0.9997051 into 0.9997063, and it would have changed the digest of every daily file, clamped or not. |
| That unit only for a series that passes 10% in the window | Chosen. A correlation does not depend on the unit of either series, and a series with a 10% move in it loses nothing that matters: the crash gives 0.974786 to six places. |

The last was cheap because robust views already let an instrument's cap change between windows, and
the correlator already rebuilds that row. A cap above 10^6 now simply means the coarse unit. The
market series and the digest use the returns themselves.

## The reported move

A group's move must not be clamped at any step, so steps now store whole returns and the clamp has
moved to the window. We considered a list of clamped returns beside the old column, which would have
needed no setting at short steps. But it stores one number in two places.

The setting `whole_returns` says which kind a step holds. It is true in every new cluster and replay,
and absent from old logs, so their quotes still give the returns that they sealed. Users cannot set
it, because nobody gains from the old behaviour.
