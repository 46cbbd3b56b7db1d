# Sending quotes from Python at a desk's rate

**Problem.** Timing every command and client on a small and a large input showed one way in that could
not carry the demo's own 300,000 quotes a second. Python's `Feed.send` stored 2 M quotes in 9.2 s
(217,000 a second), while `comove feed` on the C++ client stored 19.2 M in 2.5 s. All figures are from
a 32-core AMD EPYC VM that was shared with other jobs.

| Tried, on 1 M quotes, one run each | Quotes a second, until durable |
|---|--:|
| `send`, a tuple for each quote | 172,000 |
| `send`, one flat list of numbers | 192,000 |
| `send_many` on lists | 551,000 |
| `send_many` on NumPy arrays, through `tolist()` | 693,000 |
| `send_many`, 100 quotes a call | 698,000 |

**Choice.** `send_many`, in plain Python. The cost of `send` is the call itself, with its lock and its
checks, so storing quotes differently gained little. The three `send_many` rows are probably within
noise of each other. A hundred quotes a call is already enough, so a live producer need not wait to
gather more.

**Not done.** Without the network, 1 M quotes spend 0.14 s on each price column, 0.37 s being numbered
and packed, and 0.08 s being framed. Converting prices without a function call took 0.08 s a column:
too small a gain for a second copy of the rules for prices. Packing with NumPy was not tried, as it
would be a dependency for every user.
