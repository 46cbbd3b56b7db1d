"""After a restart, `watch --to kafka://` writes its stale message under a key that it has used before. A consumer that drops the keys which it has seen,
as the manual tells it to, never hears that results have stopped, and keeps the last groups as current.

Promise: J5 (kafka.md: "drop those whose key you have seen"; `VIEW/stale/VERSION/REASON`: "Results have stopped after that version"); G6, B6.
Trigger: `watch` has once started while the cluster was stale, as at night. Later it is killed together with the feed, and comes back before the feed does.
Cause: Merger::check (src/clients/screen/merger.cpp) gives the last result of this run, which is 0 at a start, and not that of the position or the publisher.
So the key is VIEW/stale/0/REASON each time, and `last_version` is false. Python's Tracker has the same 0.
With the argument "control" `watch` outlives the feed.
"""
from clients_rig import *

cluster, topic = Cluster(), MockKafka(1, "groups")


def watch():
    return cluster.launch("watch", "watch", "--view", "default", "--position", cluster.dir / "watch.json", "--to", topic.url, "--cluster", cluster.file)


cluster.market()
cluster.feed.kill()
time.sleep(5)
child = watch()
time.sleep(4)
cluster.market()
time.sleep(4)
time.sleep(1.6 - time.time() % 1)
cluster.signal(signal.SIGSTOP, *cluster.gateways)  # So that no version is sealed while `watch` is away.
if not CONTROL:
    child.kill()
cluster.feed.kill()
cluster.signal(signal.SIGCONT, *cluster.gateways)
time.sleep(5)
if not CONTROL:
    watch()
time.sleep(5)
keys = [key for key, _ in topic.read() if "/event/" not in key]
kept = list(dict.fromkeys(keys))
verdict("/stale/" not in kept[-1], f"the stale keys are {[key for key in keys if '/stale/' in key]}; without repeats the last word is {kept[-1]}, "
                                   f"and /v1/latest answers {cluster.ask('GET', '/v1/latest')[0]}")
