"""In a usual night in which futures go on, results pause for 8 s. The notice stays open, and `status` fails, until the morning.

Promise: R3 (`resumed` after five results; a usual close is silent), O1.
Trigger: any short outage during a usual close with a few moving instruments. Here the judges stand still for 8 s.
Cause: the rule goes from `stale` to `market closed` (or stays `skipped`), so it never counts steady results. note_interruption()
(outages.cpp) finds the outage told, so the close is never judged again, and is_excused() is false while told_ns is set.
"""
from alerts_rig import *

c = Cluster("--trading-time")
stocks, futures, close = usual_evening(c, 35)
all_rules(c)
until(close + 1)
show(c, "before the close")
stocks.stop()
time.sleep(20)
show(c, "night")
if notices(c) or status(c)[0]:
    print("the night itself was not quiet")
judges = [name for name in c.nodes if name.startswith("judge")]
if not CONTROL:
    c.signal(signal.SIGSTOP, *judges)
    time.sleep(8)
    c.signal(signal.SIGCONT, *judges)
time.sleep(50)
show(c, "50 s later")
said, (code, lines) = notices(c), status(c)
verdict(code or (said and said[-1][0] == "interrupted"), f"50 s after the pause: live {bool(is_live(c))}, notices {said}, status exits {code} {lines}")
