"""`follow` with a new position, held up at its first message, gives the former log's results after a restore and never says Restored. 0.8.0 says it.

Promise: C4 and J5. Another case of browser's follower_that_sleeps_through_a_restore.
Trigger: it starts while the feed is quiet, so its first message is a Stale, and its handler takes until after a backup and restore.
Cause: follower.py, _until_restored(). The Stale is given before any check, so `stood_in` is empty at the first one, and the stream is not started again.
The log should be read before the stream is opened. With the argument "control" the handler does not wait.
"""
from browser_rig import *
from browser_rig import _children

cluster = Cluster()
cluster.market()
cluster.feed.send_signal(signal.SIGSTOP)
time.sleep(8)
go = cluster.dir / "go"
if CONTROL:
    go.touch()
script = "import os, time\n" + FOLLOW + "    while not os.path.exists(sys.argv[3]): time.sleep(0.1)\n"
followers = [f"follow{n}" for n in range(6)]  # About half of them get the queued results.
for name in followers:
    out = open(cluster.dir / f"{name}.log", "a")
    _children.append(subprocess.Popen([sys.executable, "-c", script, cluster.file, cluster.dir / f"{name}.json", go], stdout=out, stderr=out))
wait(lambda: all(said(cluster, name) for name in followers))
backup = back_up(cluster)
cluster.feed.send_signal(signal.SIGCONT)
time.sleep(4)
restore(cluster, backup)
cluster.market("ABCD")
go.touch()
time.sleep(7)
void = [len(void_kept(cluster, name)) for name in followers]
verdict(any(void), f"void results kept by each follower: {void}")
