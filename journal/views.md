# Views: market-neutral and horizon

## The problem

In the sell-off of 11 February 2022, at 15:30, the raw graph of US minute bars has 116,912 edges and
a largest clique of 220 mixed names. It says only that everything fell. The opposite fault shows at
one-second steps: thin names hardly ever trade in the same second, so real links vanish. Both cures
must be as exact as the plain view, or results could not be replayed.

## Which market, and how to remove it

Each option was tried in numpy on that window, at threshold 0.5, with igraph's exact search.

| Option | Edges | Largest clique |
|---|---|---|
| Raw | 116,912 | 220, mixed |
| Subtract each step's mean return | 7,340 | 49, bond funds and takeover targets |
| Regress on each step's median | 69,816 | not searched |
| Regress on each step's rounded mean | 1,533 | 18, energy |
| Regress on each step's sum | 1,533 | 18, energy |
| Regress on the first principal component | 895 | 17, energy |

The prototype's figure, with the market factor removed, was 17, nearly all energy.

- Subtracting the mean is the cheapest, since it changes only the returns. But it assumes a beta of 1,
  so everything that stands still gets minus the market and they all become one false group.
- The median looks like the robust choice and is useless: it was 0 in 97% of the steps, because most
  listed names do not trade in a given minute.
- The principal component removes the most, but is not a rational function of the returns, so it has no
  exact definition that is cheap to decide.
- The rounded mean was the plan. A partial correlation does not care about the market's scale, though,
  so the sum does as well, with no rounding and no dependence on how many instruments are known.
  Symbols that join and never move then change nothing. The price is width: the exact comparison needs
  347 bits.

The sum was chosen. It uses the same running sums as a raw view and adds one multiplication to the
test: 5.2 ms a step against 4.9 ms. The ten groups of that version read as energy, utilities, banks,
semiconductors, bond funds, packaged food, foreign equity funds, airlines, speculative technology and
gold miners.

Its weakness is equal weight: a penny stock that jumps 10% counts as much as the largest company. With
thousands of instruments that did not show. With a handful, each instrument is much of the market.

## Horizon

Overlapping sums of one-step returns keep one version a step, need no second price history, and
inherit `max_gap`, so a night is still no return. The sum is clamped to 10% again, which keeps the
sums of products exact in doubles.

Ticks of 50 Indian stocks on 11 June 2021, step 1 s, threshold 0.5:

| Horizon | Two steel makers, at three times of day | Mean edges | Versions with a group |
|---|---|---|---|
| 1 | 0.06, 0.12, 0.05 | 0.0003 | 0% |
| 5 | 0.31, 0.21, 0.46 | 0.36 | 3% |
| 15 | 0.47, 0.35, 0.64 | 4.4 | 17% |
| 30 | 0.51, 0.56, 0.77 | 26 | 77% |

The prototype's figures for two steel makers were 0.06 at 1 s and 0.52 at 15 s. The last row is partly
noise: 300 steps hold only ten independent returns of 30 steps, so a long horizon wants a longer window.

`min_moves` counts one-step returns. Counting the view's own would let one trade pass for 20 moves at
a horizon of 20, and two stocks that each traded once, in the same second, would correlate at 1.

## A longer window, at a known version

When settings reach further back than before, running nodes no longer hold those returns.

- Keep the most that any setting could need: 3,299 steps, or 528 MB in every correlator and judge at
  40,000 instruments.
- Fetch them from the log. Every node would stall at the same version, and replay and history would have
  to look ahead for changes. The log follower was first specified this way.
- Define them as 0, like returns before the data began. Chosen: nothing stalls, and the result says
  `warming_up` if much is missing.

A node that restarts must forget the same returns as one that kept running. It does, because each step
carries the settings of its time; a seeded test restarts at every version across random changes.

## A mistake

`replay --cluster --view neutral` first showed 2,562,661 edges where the live result had 60,723. The
command-line parser writes `false` into an optional flag that is absent, which overrode the recorded
view. Every unit test passed, and so did the digests of the default view. An end-to-end test now
replays a recorded neutral view against the independent reference.
