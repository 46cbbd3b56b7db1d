"""When the publishers hang, Python's `follow` says nothing for as long as that lasts, and `watch --position` for over 20 s. The last groups pass for current.

Promise: G6, B6 (no new version for a step and 1 s is said to be stale); C3, C4 (`follow` is "as `subscribe`", which yields Stale); J5 (`VIEW/stale/...`).
Trigger: all publishers are paused, as when the follower's own network fails.
Cause: the first Stale has the reason "no new version", so the position's marks are compared with history before it is passed on. But history is out too.
_get (python/src/comove/follower.py) waits for ever, and Publishers::ask (from Watcher::take, src/cli/watch.cpp) for 20 s and more.
With the argument "control" they keep no position, and so check nothing.
"""
from clients_rig import *

cluster = Cluster()
cluster.market()
followers = [Follower(cluster, kind, position=False if CONTROL else None) for kind in ("watch", "python")]
wait(lambda: all(len(each.versions()) >= 5 for each in followers))
time.sleep(1.5 - time.time() % 1)
cluster.signal(signal.SIGSTOP, *cluster.publishers)
began = time.time()
time.sleep(45)
told = {each.kind: next((round(m["at"] - began, 1) for m in each.of("stale") if m["at"] > began), None) for each in followers}
verdict(any(after is None or after > 8 for after in told.values()), f"seconds from the fault to the first stale message, within 45: {told}")
