# When a market is open, and whose window is full

## The problem

Two rules asked whether *any* instrument had moved: `warming_up`, and which versions take a place in trading
time. One future that ticks all night answers yes to both. Five hundred independent stocks that opened beside
it were correlated over 20 steps of a window of 1,800, and chance groups of over 100 were announced with no
warning. In trading time the night stayed in the window, and true sectors broke up each morning.

## A closed market

The rule must be causal, the same live and in a file, and independent of the settings, so that a replay with
another window passes over the same versions. It is decided at the seal and stored in the step. We reasoned
through these on paper, and built only the last.

| Closed if | What breaks it |
|---|---|
| Few instruments have a recent quote | Stocks that repeat their quote all night. And it lags by `max_gap`, which may be 10,000. |
| Few of the listed instruments moved | Fifty liquid names among 5,000 that hardly trade are closed all day. |
| Under a tenth of the median breadth moved | Data that begins at night makes the night the median, for good. |
| Under a tenth of the top decile moved | A thin market is closed after one busy minute, and stays so, since closed versions teach it nothing. |
| **The same, but counting everybody who has moved since it was last open, with a cap** | A night is the *same* few names again and again, and a lull is different ones. |

The cap of 20 plus a hundredth keeps a second exchange of 200 names open beside one of 3,000. Breadths expire
after 14 days, so a feed that has shrunk for good recovers, and meanwhile each result says that the market
counts as closed. The price is that a lull can lose a step's returns from the correlations. On the Indian
ticks, 50 stocks at one second, that is 7 of some 22,000 versions in trading hours. On the US week it is none.

## Warming up

The old rule applied to a group's members, that 90% of the places hold a move of one of them, fails both
ways: three thin names never reach it, and a group that has the future in it always does. So the window is
cut into stretches of ten places, and over a third of the members must move in nine tenths of them. After
the first window it marks 4 of 16,200 groups of the US week in the plain view and 20 in the neutral one, and 2.8% of
the groups in the Indian ticks. It costs 0.7 ms of CPU for 5,000 members, shared among the judge's crew.

A result is warming up if most of its listed names are, which is what a client of 0.3.0 sees. Events go by
each group's own mark, so a bloc of currencies goes on raising them while the stocks warm up.
