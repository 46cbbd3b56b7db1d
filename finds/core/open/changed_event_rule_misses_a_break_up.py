"""An `event` rule that is limited to a book or to symbols misses a break-up if it was changed or made after the group was last firm.

Promise: R1, R3 and G10 (spec/api.md: "A rule applies to versions that close after it is made ... A group that breaks up counts as watched if it held a watched
name while it was firm").
Trigger: default `groups`. A rule watches G0N0's group while it is firm. The group starts to fall apart, and the owner adds a symbol to the rule. The event comes 15 or
more results later, or any time later for a group that was pushed off the list.
Cause: src/engine/exposure/rule_checker.cpp, check_events(), knows a broken group's names only by the ids in the rule's state, which a change clears. It should ask
the group's members at the event's `listed_at`.
With the argument "control" the rule is changed while the group is still firm, and the break-up is told.
"""
from firm_rig import *
import comove as client

GROUPS, SIZE = 4, 12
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
change = lambda: cluster.must("PUT", "/v1/rules/mine", {"when": "event", "symbols": ["G0N0", "XOM"]})
cluster.must("PUT", "/v1/rules/mine", {"when": "event", "symbols": ["G0N0"]})
time.sleep(2)
CONTROL and change()
time.sleep(2)
latest = cluster.must("GET", "/v1/latest")
is_broken = True
wait(lambda: all(len(group["members"]) < 6 for group in cluster.must("GET", "/v1/latest")["groups"]))
time.sleep(3)
rule = cluster.must("GET", "/v1/rules/mine") if CONTROL else change()
[event] = wait(lambda: [each for each in cluster.must("GET", f"/v1/events?from={latest['version']}&symbol=G0N0")["events"] if each["kind"] == "broke_up"], 90)
assert event["version"] > rule["first_version"]
time.sleep(3)
kinds = [alert["kind"] for alert in cluster.alerts()]
verdict("broke_up" not in kinds, f"G0N0's group broke up {event['version'] - rule['first_version']} versions after the rule's last change, by /v1/events?symbol=G0N0; the alerts are {kinds}")
