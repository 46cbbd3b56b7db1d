"""Each day a few instruments quote for half an hour before the market opens. Their owners are told `market closed`, and `status` fails.

Promise: R3 and G10 (a usual close is silent), O1. The notice stays open until the opening, so a missed opening is not told either.
Trigger: plain use: a quiet night, and then a pre-market just like that of the earlier days.
Cause: Outages::judge() (outages.cpp) takes the step before the first closed version for the stop of trading. That lies in the night,
where Closes::latest() (closes.cpp) finds no step, so it has no `usual`, knows no market days, and finds no usual opening.
With "control", the stocks start together with the others, today and on the earlier days. With "tail" the few also quote after the close.
"""
from alerts_rig import *

c = Cluster("--trading-time")
futures, stocks = Market(c, names("F", 3), seed=2), Market(c, names("ABC", 20), line="stocks")
early, lead = int(time.time()) + 35, 0 if CONTROL else 1800
with client.Feed(str(c.file), history=True) as feed:
    for ago in (4, 3, 2, 1):
        start = early - ago * DAY
        for second in range(start, start + lead + 300 + 60 * ("tail" in sys.argv)):
            for market in [futures] + [stocks] * (start + lead <= second < start + lead + 300):
                market.send(feed, second, market.tick(second))
time.sleep(5)
all_rules(c, lists=False)
wait(lambda: c.must("GET", "/v1/inbox").get("closed_until"))
if "restart" in sys.argv:
    for name in c.publishers:
        c.kill(name), c.start(name), time.sleep(5)
show(c, "night")
if notices(c) or time.time() > early:
    raise RuntimeError("the night was not quiet, or is over")
until(early - 0.9)
futures.play(), CONTROL and stocks.play()
time.sleep(30)
verdict(notices(c) or status(c)[0], f"30 s into a usual pre-market: notices {notices(c)}, status {status(c)}")
