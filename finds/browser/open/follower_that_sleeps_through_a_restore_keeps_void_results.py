"""`watch --position` and `follow` give the old log's results after they have checked the new log, and never tell of the restore.

Promise: C4 and J5 (a restore yields Restored(after)), with W9.
Trigger: the follower is held up (SIGSTOP here; or a slow handler, a full pipe) from before the backup until after the restore, while results of
the old log queue in its socket. For `follow` its last message must be a Stale; `watch` makes its own ("held up"). The argument "live" leaves the Stale out.
Cause: src/cli/watch.cpp, take(), and follower.py, _until_restored(). A queued result leads to the check. All marks so far stand in the new
log, so its identity is stored. The queued void results are then given and marked, and no later check compares them, since the identity is the
same (ed958b94). A change of identity should restart the stream even if nothing is void.
With the argument "control" the followers are not held up.
"""
from browser_rig import *

cluster = Cluster()
cluster.market()
both = followers(cluster)
time.sleep(3)
if "live" not in sys.argv:
    cluster.feed.send_signal(signal.SIGSTOP)
    wait(lambda: all(said(cluster, name)[-1]["type"] == "stale" for name in both))
    time.sleep(1.5)
for each in both.values():
    each.send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
time.sleep(0.5)
backup = back_up(cluster)
cluster.feed.send_signal(signal.SIGCONT)
time.sleep(4)
restore(cluster, backup)
cluster.market("ABCD")
for each in both.values():
    each.send_signal(signal.SIGCONT)
time.sleep(7)
void = {name: len(void_kept(cluster, name)) for name in both}
told = {name: any(each["type"] == "restored" for each in said(cluster, name)) for name in both}
verdict(any(void.values()), f"void results kept: {void}; told of the restore: {told}")
