"""An `event` rule that is limited to a book or to symbols tells of only 32 groups that break up, and is silent about the others.

Promise: R1 and G10 (books-and-alerts.md: an `event` rule fires when "a group forms, grows or breaks up"; spec/api.md: "A group that breaks up counts
as watched if it held a watched name while it was firm"), and R3 (silence means that all is well).
Trigger: the setting `groups` is over 32 (its range is 1 to 100), and a book has a name in each of 45 firm groups, which then break up.
Cause: src/engine/exposure/rule_checker.cpp, check_events(), keeps kMostWatchedGroups = 32 ids in the rule's state, and drops the oldest for each further one.
With the argument "control" the book has a name in only 30 of the groups, and each of those is told.
"""
from firm_rig import *
import comove as client

GROUPS, SIZE = 45, 12
cluster = Cluster(edit=lambda text: re.sub(r"(?m)^groups = 10$", "groups = 100", text).replace("window = 30", "window = 60"))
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
held = range(30 if CONTROL else GROUPS)
cluster.must("PUT", "/v1/books/fund", {"positions": {f"G{group}N0": 1e6 for group in held}})
cluster.must("PUT", "/v1/rules/mine", {"when": "event", "book": "fund"})
time.sleep(4)
latest = cluster.must("GET", "/v1/latest")
watched = {group["id"] for group in latest["groups"] if any(f"G{each}N0" in group["members"] for each in held)}
is_broken = True
broken = lambda: {event["id"] for event in cluster.must("GET", f"/v1/events?from={latest['version']}")["events"] if event["kind"] == "broke_up"} & watched
within(90, lambda: broken() == watched)
due = broken()
assert len(due) > 0.8 * len(watched), f"only {len(due)} broke up"
time.sleep(3)
alerts = cluster.alerts()
told = {alert["group"] for alert in alerts if alert["kind"] == "broke_up"}
assert not any(alert["kind"] == "interrupted" for alert in alerts)
verdict(due - told, f"{len(due)} groups that held a name of the book broke up, by /v1/events; the rule told of {len(due & told)}, and was never interrupted")
