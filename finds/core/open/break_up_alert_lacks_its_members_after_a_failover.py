"""A `broke_up` alert has no `members` if another publisher has taken the rule over since the group was last firm.

Promise: R5 ("from where it stopped") and R1 (api.md: "`members` has the first 500 of its group's").
Trigger: a group starts to fall apart, and the publishers are restarted one at a time before the event, which comes 15 or more results later.
Cause: src/engine/exposure/rule_checker.cpp, remember_members(), keeps the members only in the memory of the shard's Evaluation. check_events() sends the alert
without them if `listings_` lacks the group, and does not look the result at `listed_at` up.
With the argument "control" nothing is restarted.
"""
from firm_rig import *
import comove as client

GROUPS, SIZE = 2, 12
cluster = Cluster(edit=lambda text: text.replace("window = 30", "window = 60"))
names, is_broken = [f"G{group}N{n}" for group in range(GROUPS) for n in range(SIZE)], False


def produce():
    draw, prices = random.Random(1), [100.0] * len(names)
    with client.Feed(cluster.file, line="a", history=True, every_version=True) as feed:
        second, is_live = int(time.time()) - 250, False
        while True:
            if second > time.time() and not is_live:
                is_live = feed.go_live() or True
            time.sleep(max(0, second + 0.1 - time.time()))
            common = [draw.gauss(0, 3e-4) for _ in range(GROUPS)]
            prices = [price * (1 + (draw.gauss(0, 9e-4) if is_broken else common[n // SIZE] + draw.gauss(0, 8e-5))) for n, price in enumerate(prices)]
            feed.send_many(names, prices, times_ns=[second * 10**9 + 10**8] * len(names))
            second += 1


threading.Thread(target=produce, daemon=True).start()
wait(lambda: (latest := cluster.ask("GET", "/v1/latest")[1]).get("late") is False and len(latest["groups"]) >= GROUPS)
cluster.must("PUT", "/v1/rules/mine", {"when": "event"})
time.sleep(4)
is_broken = True
wait(lambda: all(len(group["members"]) < 6 for group in cluster.must("GET", "/v1/latest")["groups"]))
for number, name in enumerate([] if CONTROL else cluster.publishers, 1):
    cluster.signal(signal.SIGTERM, name)
    cluster.running[name].wait(30)
    cluster.start(name)
    wait(lambda: cluster.ask("GET", "/v1/latest", at=number)[0] == 200)
    time.sleep(2)
alerts = wait(lambda: [alert for alert in cluster.alerts() if alert["kind"] == "broke_up"], 90)
verdict(any(len(alert.get("members", ())) != alert["size"] for alert in alerts), f"size and members of the broke_up alerts: {[(alert['size'], alert.get('members')) for alert in alerts]}")
