"""`follow(after=0)` and `watch --fill --after 0` give no result for hours or days, and some 15 million skips. Live results are held back meanwhile.

Promise: C4 (`follow` and `watch --position` record every result, filling skips from history); J5, since each skip is a message to Kafka.
Trigger: a follower is asked for all that there is, with after=0. Any long pause in the log before a follower's place, as between
a past year's file and the live feed, is walked in the same way once the publishers no longer hold the result after it.
Cause: GapFiller::fill_page (src/cli/gap_filler.cpp) and _filled (python/src/comove/follower.py) ask for 120 steps at a time, with two requests
and one skip for each page, and never ask /v1/range where results begin or go on.
With the argument "control" they start 1,000 steps before the first result.
"""
from clients_rig import *

cluster = Cluster()
start = int(time.time()) - 3600
draw = random.Random(1)
(cluster.dir / "a.csv").write_text("ts,symbol,bid,ask\n" + "".join(
    f"{start + n}.5,{name},{(price := 100 + draw.random()):.4f},{price:.4f}\n" for n in range(300) for name in "ABC"))
cluster.run("feed", cluster.dir / "a.csv")
followers = [Follower(cluster, kind, after=start - 1000 if CONTROL else 0) for kind in ("watch", "python")]
time.sleep(15)
found = [f"{each.kind} gave {len(each.of('skipped'))} skips and no result in 15 s, and needs {start / (120 * len(each.of('skipped'))) / 240:.0f} hours"
         for each in followers if not each.versions()]
verdict(found, "; ".join(found) or "both have the results")
