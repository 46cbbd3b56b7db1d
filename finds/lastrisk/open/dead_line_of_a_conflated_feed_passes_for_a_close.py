"""Prices come every 10 s. The stocks' line dies in the middle of a usual trading day, and that is excused as a close: no notice, and `status` passes.

Promise: G10 and R3.
Trigger: max_gap is 30, and the prices come 7 s past each tenth second, on earlier days too. With "control" they come 1 s past it.
Cause: TradingHours::at() rounds the time to 30 s and reads six steps of each earlier day. They hold no move at any time of day, so the
market is "usually closed" all day. That holds for any period of 10, 15, 30 or 60 s whose prices miss seconds 0 to 5 and 30 to 35.
"""
import re
from alerts_rig import *

PHASE = 1 if CONTROL else 7


class Conflated(Market):
    def tick(self, second):
        return super().tick(second) if second % 10 == PHASE else {}


c = Cluster("--trading-time", edit=lambda text: re.sub(r"(?m)^#? *max_gap *=.*\n", "", text).replace("\nwindow =", "\nmax_gap = 30\nwindow =", 1))
assert "max_gap = 30" in c.file.read_text()
futures, stocks = Conflated(c, names("F", 3), line="futures", seed=2), Conflated(c, names("ABC", 20), line="stocks")
now = int(time.time())
with client.Feed(str(c.file), line="stocks", history=True) as feed:
    for second in [s for ago in (3, 2, 1) for s in range(now - ago * DAY - 700, now - ago * DAY + 900)] + [*range(now - 400, now)]:
        for market in stocks, futures:
            market.send(feed, second, market.tick(second))
stocks.play(), futures.play()
wait(lambda: is_live(c))
time.sleep(4)
c.must("PUT", "/v1/books/alpha", {"positions": {"A0": 1e6}})
c.must("PUT", "/v1/rules/losing", {"when": "pnl", "above": 50000})
time.sleep(11)
if before := notices(c):
    raise RuntimeError(f"alerts before the trigger: {before}")
stocks.stop()
time.sleep(30)
until = c.must("GET", "/v1/inbox").get("closed_until")
verdict(not notices(c), f"30 s after the line died: notices {notices(c)}, status {status(c)}, closed for {until and until - int(time.time())} s more")
