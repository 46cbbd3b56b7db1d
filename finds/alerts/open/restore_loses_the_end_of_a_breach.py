"""A cluster is lost within the 30 steps before a breach's `ended`, and is restored. The webhook never hears of the end.

Promise: R2 (`ended` follows 30 steps under the limit), G10 and R9 (at least once). 0.8.0 sent it.
Trigger: the restore comes over 30 steps after the breach's last version, as any real one does. With "control" the cluster is only restarted.
Cause: Evaluation::judge() (evaluation_verdict.cpp) erases every end that fell due before the restore, though the lost log may never
have sent it. So the fix for a doubled end made a lost one. An id that follows from the breach would cure both.
"""
from record8_rig import *

cluster, hook, work = Cluster(), Webhook(), folder()
cluster.market()
cluster.must("PUT", "/v1/destinations/hook", hook.body)
cluster.must("PUT", "/v1/books/alpha", {"positions": {"A0": 100}})
cluster.must("PUT", "/v1/rules/crowded", {"when": "share", "book": "alpha", "above": 0.5, "to": ["hook"]})
wait(lambda: hook.alerts)
cluster.must("PUT", "/v1/books/alpha", {"positions": {"A0": 1, "CASH": 1000}})
time.sleep(5)
cluster.feed.kill()
cluster.kill(*cluster.gateways)
time.sleep(35)
if not CONTROL:
    shutil.copytree(cluster.dir / "gateway-1", work / "backup")
    for name in cluster.gateways:
        shutil.rmtree(cluster.dir / name)
    cluster.run("restore", "--from", work / "backup", "--data", cluster.dir, "--take-over", "--host", cluster.nodes["gateway-1"]["host"])
cluster.start(*cluster.gateways)
CONTROL or cluster.run("gateways", "found")
cluster.feed = cluster.launch("feed", "gen", "--instruments", 50, "--rate", 500, "--cluster", cluster.file)
wait(lambda: any(each["kind"] == "resumed" for each in hook.alerts), 60)
ended = within(45, lambda: [each for each in hook.alerts if each["kind"] == "ended" and each["rule"] == "crowded"])
inbox = [(each["kind"], each.get("lasts"), each.get("ended")) for each in cluster.must("GET", "/v1/inbox")["alerts"]]
verdict(not ended, f"the webhook got {[(each['kind'], each.get('reason')) for each in hook.alerts]}; the inbox has {inbox}")
