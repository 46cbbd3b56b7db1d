"""In the first half minute of a usual morning, a book of a new name pages `no deviation` again and again, and `status` fails.

Promise: R3, O1 and spec/arithmetic.md (with under 20 steps the rule is `warming up`, one notice; `no deviation` is for a book that never moved).
Trigger: plain use without trading_time: a rule on `deviations`, and a book whose names did not move on the earlier days.
Cause: RuleChecker::obstacle_to() (rule_checker.cpp) passes once there are earlier days, though the window stands in for this book and
is too short. check_gain() then takes the empty measure for `no deviation` at each step with a loss, and for a pass at the others.
With "control", the name traded on the earlier days.
"""
from alerts_rig import *

c = Cluster(edit=lambda text: text.replace("window = 30", "window = 300"))
market = Market(c, names("ABC", 10) + ["N0", "N1"])
market.silent = set() if CONTROL else {"N0", "N1"}
opens = int(time.time()) + 50
market.history(*[range(opens - ago * DAY, opens - ago * DAY + 900) for ago in (4, 3, 2, 1)])
market.silent = set()
time.sleep(5)
c.must("PUT", "/v1/books/long", {"positions": {"N0": 1e6}})
c.must("PUT", "/v1/books/short", {"positions": {"N0": -1e6}})
c.must("PUT", "/v1/rules/dev", {"when": "pnl", "deviations": 8})
until(opens - 0.9)
market.play()
time.sleep(45)
verdict(any(each[2] == "no deviation" for each in notices(c)), f"the first 45 s of the day: {notices(c)}")
