"""`watch --position` and Python's `follow` hand over a result that is 8 to 10 s old with `"late": false` and an `age_ms` of about 30.

Promise: B5, G5 (a result comes within 2 s of its close or is marked late); C3 (`late` includes the reader's delay).
Trigger: the first publisher is paused (or cut off from the gateways: 5 s), and the follower starts, or its stream has had a break. The others are sound.
Cause: the message is aged first, and then held while the position's marks are compared with history, always at the first publisher first:
Watcher::take (src/cli/watch.cpp, ResultTrail::check) and _until_restored (python/src/comove/follower.py). Neither ages it again.
With the argument "control" no publisher is paused.
"""
from clients_rig import *

cluster = Cluster()
cluster.market()
followers = [Follower(cluster, kind) for kind in ("watch", "python")]
wait(lambda: all(len(each.versions()) >= 3 for each in followers))
if not CONTROL:
    cluster.signal(signal.SIGSTOP, "publisher-1")
found = []
for each in followers:
    time.sleep(1.4 - time.time() % 1)
    each.stop()
    each.seen.clear()
    each.start()
wait(lambda: all(len(each.versions()) >= 3 for each in followers))
found = [f"{each.kind} gave a result {m['at'] - m['version']:.1f} s after its close with late=false, age_ms={m['age_ms']}"
         for each in followers for m in each.of("result") if not m["late"] and m["at"] - m["version"] > 4]
verdict(found, "; ".join(found) or "every old result was marked late")
