"""Posts with different alerts get the same `webhook-id`. A receiver that drops ids which it has seen, as Standard Webhooks tells it to, loses alerts.

Promise: R9 (webhooks follow Standard Webhooks, where the id is unique to a message and is the key for idempotency); G10.
Trigger: two destinations are two paths of one receiver, such as a firm's relay. Some rules tell both, and some tell one. The alerts come in one version.
Cause: webhook_post (src/server/risk/delivery/post.cpp) makes the id of the first and the last alert's ids alone, with neither the destination nor those between.
With the argument "control" no rule tells both.
"""
from clients_rig import *

cluster, seen, taken, dropped = Cluster(), set(), set(), set()
lock = threading.Lock()


def receive(handler, body):
    alerts = {(handler.path, alert["rule"]) for alert in json.loads(body)["alerts"] if alert["kind"] == "share"}
    with lock:
        (dropped if handler.headers["webhook-id"] in seen else taken).update(alerts)
        seen.add(handler.headers["webhook-id"])
    return 200, {}, b""


url = serve(receive)
cluster.market()
for name in ("desk", "risk"):
    cluster.must("PUT", f"/v1/destinations/{name}", {"kind": "webhook", "url": f"{url}/{name}", "secret": SECRET})
cluster.must("PUT", "/v1/books/alpha", {"positions": {"CASH": 100}})
names = [f"r{n}" for n in range(6)]


def breach(targets):
    """The rules, in the order of their alerts."""
    cluster.must("PUT", "/v1/books/alpha", {"positions": {"CASH": 100}})
    for name in names:
        cluster.must("PUT", f"/v1/rules/{name}", {"when": "share", "book": "alpha", "above": 0.5, "to": targets(name)})
    time.sleep(3)
    known = len(cluster.alerts())
    cluster.must("PUT", "/v1/books/alpha", {"positions": {"A0": 100}})
    time.sleep(5)
    return [alert["rule"] for alert in cluster.alerts()[known:] if alert["kind"] == "share"]


order = breach(lambda name: ["desk", "risk"] if name in (names[0], names[-1]) and not CONTROL else ["desk" if name < names[3] else "risk"])
lost = sorted(rule for _, rule in dropped if rule not in {rule for _, rule in taken})
verdict(lost, f"the alerts came as {order}; those of {lost or 'no rule'} were only in a post whose id had been used")
