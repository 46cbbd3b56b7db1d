"""`All 1: Acknowledge` also acknowledges an alert that the list did not show, if its snooze ended while the list was frozen.

Promise: R7, and the changelog ("acknowledges only the alerts that it listed"); another case of bugs.md, part 5, item 2.
Trigger: a snooze ends (or another screen reopens an alert) while the pointer rests on the list or its buttons.
Cause: web/public/ui/inbox.js sends the filter state=open with `through`, which bounds ids only. 0.8.0 has it too.
With the argument "control" the snooze has not yet ended.
"""
from browser_rig import *

cluster = Cluster()
cluster.market()
page = browser(cluster)
cluster.must("PUT", "/v1/rules/r", {"when": "share", "above": 0.5})
inbox = lambda: {a["book"]: a for a in cluster.must("GET", "/v1/inbox?kind=share")["alerts"]}
for name in "big", "mild":
    cluster.must("PUT", f"/v1/books/{name}", {"positions": {"A0": 1000}})
    wait(lambda: name in inbox())
until = int(time.time()) + 8
cluster.must("PATCH", "/v1/inbox", {"state": "snoozed", "ids": [inbox()["big"]["id"]], "until": until + 600 * CONTROL})
page.press("i")
page.select("#inbox-kind", "share")
page.await_text("#inbox .summary", "1 alert here")
page.point_at("#inbox li")
assert time.time() < until
time.sleep(until + 2 - time.time())
shown = page.text("#inbox li .text"), page.text("#inbox-all .all")
page.click("#inbox-all .acknowledge")
wait(lambda: inbox()["mild"]["state"] == "acknowledged")
verdict("big" not in shown[0] and inbox()["big"]["state"] == "acknowledged", f"big is {inbox()['big']['state']}; shown: {shown}")
