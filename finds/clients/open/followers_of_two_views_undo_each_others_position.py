"""Two `comove.follow` calls that keep two views in one position file erase each other's place. After a restart one view's results are lost, with no Skipped.

Promise: C4 (clients.md: `follow` records every result, and "after a crash, one message may come again").
Trigger: `follow` takes one view, and its file has a place for each view. So a recorder of two views runs two threads with position="position.json".
It is stopped, and started again 5 s later. Nothing says that a file is for one follower, and nothing locks it. Two `watch` commands act alike.
Cause: _Position (python/src/comove/follower.py) reads the file once, and writes all of its own copy at each message. So does PositionFile (src/cli/watch_outputs.cpp).
With the argument "control" each view has a file of its own.
"""
from clients_rig import *
import comove as client

cluster = Cluster("--view", "default", "--view", "tight,threshold=0.7")
cluster.market()


def run():
    streams = {view: client.follow(cluster.file, view, position=cluster.dir / (view if CONTROL else "position.json")) for view in ("default", "tight")}
    versions = {view: [] for view in streams}

    def record(view, pause_s):
        for message in streams[view]:
            if isinstance(message, client.Result):
                versions[view].append(message.version)
                if len(versions[view]) == 4:
                    return
                time.sleep(pause_s)

    threads = [threading.Thread(target=record, args=pair) for pair in zip(streams, (0, 0.3))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return versions


first = run()
time.sleep(5)
second = run()
lost = {view: second[view][0] - first[view][-1] - 1 for view in first if second[view][0] > first[view][-1] + 1}
verdict(lost, f"versions lost with no Skipped: {lost or 'none'}; the runs had {first} and {second}")
