"""In a market whose prices come every other second, a rule that was once `market closed` never resumes, and `status` fails for good.

Promise: R3 (`resumed` after five results), O1. A later, real outage is then not told either, since the notice is still open.
Trigger: stocks and a future are polled every 2 s at a step of 1 s. The stocks pause for 14 s (or for a night), and come back.
Cause: account_for() (evaluation_account.cpp): `was_closed` makes each single still version `market closed` again, which resets
steady_results. So it takes five versions in a row with moves, though a still one interrupts no other rule.
With "control", prices come every second.
"""
from alerts_rig import *


class Polled(Market):
    def tick(self, second):
        return super().tick(second) if CONTROL or second % 2 == 0 else {}


c = Cluster("--trading-time")
market = Polled(c, names("ABC", 20) + ["F0"])
market.history(range(int(time.time()) - 120, int(time.time())))
market.play()
wait(lambda: is_live(c))
c.must("PUT", "/v1/books/alpha", {"positions": {"A0": 1e6}})
c.must("PUT", "/v1/rules/losing", {"when": "pnl", "book": "alpha", "above": 200000})
time.sleep(12)
show(c, "before")
market.silent = set(names("ABC", 20))
time.sleep(14)
market.silent = set()
time.sleep(50)
said, (code, lines) = notices(c), status(c)
market.stop()
time.sleep(15)
verdict(code or (said and said[-1][0] == "interrupted"), f"50 s after the stocks came back: {said}, status exits {code} {lines}; then the whole feed died, and told {notices(c)[len(said):]}")
