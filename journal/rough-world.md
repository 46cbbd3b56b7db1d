# A test world as rough as the real one

Figures are from a 32-core machine that was shared with other jobs. Simulated times do not depend on that.

## The problem

Release 0.2.0 passed over 20,000 simulated seeds and was still wrong on a real feed. Every producer in its
tests stamped quotes from its own clock, carried a fixed set of symbols, and ran under two views that
never changed. The checker had the same blind spot. Its oracle counted a quote from the first version
that was still open, as the gateway does, so a cluster that made a fifth of all quotes late would have been
judged perfect. It also took any reason for a skip, except `not kept`, on trust.

## The generator

A rough feed is two things, and we kept them apart. Churn, junk and silence change which quotes exist, so
they are in the generator and reach a file too. Lag, jitter, disorder and delay change only when a quote
arrives, so they are in a `Courier` that stands between the generator and a line. That is what lets a live
run be compared with a file. With `--profile rough --instruments 400 --lag 20,150,900`, 300 s of history
and 60 s live, all 360 digests of the cluster's log equalled the file's.

| Choice | Why, and what we turned down |
|---|---|
| Jitter is drawn ten times a second | A line is a queue. If each quote drew its own delay, a busy line would always wait behind the worst draw, and its lag would be constant. |
| A rough line does not go through the pacer of `feed` | That pacer knows its next quote and vouches from it. A real producer cannot, and that difference is what is being tested. |
| A new listing takes over the old one's part in the model | Size and density stay as they were, so a market with churn can be timed against the same market without. |
| Fat tails come from drawing every factor from Student's t | Scaling each instrument's whole move at random is simpler, but on paper it shrinks every correlation, by about a fifth at four degrees of freedom. |
| The fourth line of `rough` is 12 s behind | Delaying the whole feed would make every result late and hide all else. |

The eight older profiles give the same bytes as 0.2.0 (compared at seed 5, over 27 s of each). For `world` we
tried two top loadings, on 3,000 instruments, six seeds and three windows each, leaving out the pairs of
planted members. 0.575 gave a mean density of 0.0048 and 0.585 gave 0.0063, with single windows from 0.003 to
0.014. With `--tails 4` at 0.575 the mean rose to 0.0070, so a load test must say whether it has them.

## The checker

**The eighth promise cannot be checked as it is written.** A result cannot know of a quote that comes after
it. So the oracle builds a file from the quotes that were stored before the seal, and a line that carries
a symbol whose returns differ from that file's must be in `late_quotes`. A count that is higher than the log's
is a breach too. Scenarios with no excuse for lateness go further, and require that no quote is ever late.

The oracle knows instruments by symbol and has no slots. A separate check reads the slots as `step.proto`
defines them, and only asks that each symbol gets its return. Every stored result is now recomputed, and not
only those that a screen saw, since most views have no screen.

A lost tail makes two histories of one version. The scenario copies the log just before the loss, and a result
must be true of a log that had begun by the time that it was shown. Our first guess was that a lone gateway
then simply has a shorter log. In 7 of 10 seeds its checkpoint was newer than what was left, and it went on from
there across blank positions. The checker reported false cliques until it was given the lost quotes that still counted.

## What it found

The scenarios were written while the sealer, the slots and the views were being rewritten, so they ran on that
new code and not on 0.2.0.

| Where | Finding | Fix |
|---|---|---|
| The old seeds with faults | One quote in fifty that came behind its own line's heartbeat taught the new sealer to wait about 1.5 s for every window. | A straggler counts late, and teaches nothing. |
| 5 of 60 seeds that change views | A publisher dropped a removed view's last results. When the view came back, screens were told `not kept` of versions a few seconds old. | It reads them again. |
| Browsable history, seed 1 | Judges that linked 100 ms after the first seal left the first 14 versions without results. | A follower starts further back. |
| The same, 28 of 200 seeds | When both judges or a stripe's correlators restarted, up to 23 versions were lost. Correlators had run ahead, and gave a new caller only their newest graph. | They compute recent history again for a new caller. |
| 15 of those 200 still | The follower guessed how far back to start from its clock and the step. That failed for history under a minute old, and across a night. | The log says how far. |
| 1 of 500 after that | A stripe that repeated 24 versions and then ran ahead overflowed the judge's 32 updates. | It holds 56. Then 1,000 seeds passed. |

Two of the old sabotages stopped working, because the system had learnt to notice them: a judge refuses a stripe
of another window, and a follower notices a result that differs from the log's. Both now fool the new guard too.

After these fixes, 1,000 fresh seeds passed in each of five scenarios: everything at once, lost tails, lagging
lines, mixed faults and one fault. Backfill and killed producers passed 200 each. With up to three lines at lags
of up to 1.2 s, the worst settled result of a run came 7 to 57 ms after the slowest line's lag and jitter (median
27, over 100 seeds).

## What it does not cover

The oracle has plain and market-neutral views with horizons, under changing windows and with trading time. It
has no robust or emerging view, and no view with a window of its own. The reasons for going stale are checked
only in the scenario of the silent source. The step is always one second, and the market never fills the slots.
