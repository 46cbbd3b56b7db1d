"""The main line dies in the middle of the day, beside a small line that repeats unchanged prices. No rule is checked, and nobody is told.

Promise: G10 and R3 (silence means that all is well; only a usual close is excused).
Trigger: the second line polls a market that is shut, or pegged instruments. The stocks' producer stops on the first day.
Cause: Evaluation::begin() (evaluation.cpp) calls a close a lull for as long as no price at all has moved, without any bound, and
account_for() then drops the reason `market closed`. The still quotes keep `no quotes` and `stale` away.
With "control", the second line's prices move.
"""
from alerts_rig import *

c = Cluster("--trading-time")
other, stocks = Market(c, names("F", 3), line="other", seed=2, size=2e-4 if CONTROL else 0), Market(c, names("ABC", 20), line="stocks")
stocks.history(range(int(time.time()) - 90, int(time.time())), others=[other])
stocks.play(), other.play()
wait(lambda: is_live(c))
all_rules(c, lists=False)
time.sleep(10)
show(c, "before")
before = len(notices(c))
stocks.stop()
within(100, lambda: notices(c)[before:])
result = is_live(c) or {}
verdict(not notices(c)[before:], f"100 s without the stocks: notices {notices(c)}, status {status(c)}, closed {result.get('closed')}, missing {result.get('missing_lines')}")
