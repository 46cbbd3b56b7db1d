"""A follower with a position that is started while the cluster is stale keeps no place. If it is away when results begin, those are lost with no skip.

Promise: C4 (`follow` and `watch --position` record every result across restarts); J5 (`watch --to` "misses no version").
Trigger: the recorder is first started before the opening, or is given a further view then. It runs for a while, is down over the opening, and comes back.
Cause: only a result or a skip gives a view a place (Watcher::show in src/cli/watch.cpp; follower.py), although the publisher's stale message has `last_version`.
So the next run is a first run. This needs no crash at a message, unlike python_follow_loses_results_after_a_crash_at_its_first, and `watch` has it too.
With the argument "control" it is not down.
"""
from clients_rig import *

cluster, draw, start = Cluster(), random.Random(1), int(time.time()) - 200000


def feed(day):
    file = cluster.dir / f"{day}.csv"
    file.write_text("ts,symbol,bid,ask\n" + "".join(
        f"{start + day * 86400 + n}.5,{name},{(price := 100 + draw.random()):.4f},{price:.4f}\n" for n in range(40) for name in "ABC"))
    cluster.run("feed", file)


feed(0)
time.sleep(4)
followers = [Follower(cluster, kind) for kind in ("watch", "python")]
wait(lambda: all(each.of("stale") for each in followers))
time.sleep(2)
for each in followers * (not CONTROL):
    each.stop()
feed(1)
for each in followers * (not CONTROL):
    each.start()
time.sleep(5)
got = {each.kind: (sum(version > start + 86400 for version in each.versions()), len(each.of("skipped"))) for each in followers}
verdict(any(results < 40 for results, _ in got.values()), f"of the 40 results since they were first started, (results, skips) are {got}")
