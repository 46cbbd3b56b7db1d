"""A burst's row mixes two alerts: the worst one's text, and the newest one's time, rule, end and link. So a breach that lasts reads as ended.

Promise: R2 and R7 (a breach shows as ended once it has), and bugs.md, part 5, item 11.
Trigger: one book breaches a limit badly and stays so; a second breaches it mildly a little later, and recovers.
Cause: 7f3957d4, web/public/ui/inbox.js, #showRow(), takes only `text` and `value` from `alert.worst`. In 0.8.0 the row was all of one alert.
With the argument "control" the mild breach comes first.
"""
from browser_rig import *

cluster = Cluster()
cluster.market()
cluster.must("PUT", "/v1/rules/hard-limit", {"when": "share", "book": cluster.must("PUT", "/v1/books/big", {"positions": {"Z": 1}})["id"], "above": 0.9})
cluster.must("PUT", "/v1/rules/soft-limit", {"when": "share", "book": cluster.must("PUT", "/v1/books/mild", {"positions": {"Z": 1}})["id"], "above": 0.5})
for name, rest in [("big", 0), ("mild", 900)][::-1 if CONTROL else 1]:
    cluster.must("PUT", f"/v1/books/{name}", {"positions": {"A0": 1000, "Z": rest}})
    wait(lambda: [a for a in cluster.alerts() if a.get("book") == name])
    time.sleep(2)
cluster.must("PUT", "/v1/books/mild", {"positions": {"Z": 1}})
page = browser(cluster)
inbox = lambda: {a["book"]: a for a in cluster.must("GET", "/v1/inbox?kind=share")["alerts"]}
wait(lambda: not inbox()["mild"]["lasts"], 60)
assert inbox()["big"]["lasts"]
page.press("i")
page.select("#inbox-kind", "share")
page.await_text("#inbox .burst", "2 alerts")
time.sleep(1)
row = {part: page.text(f"#inbox li .{part}") for part in ("text", "origin", "end")}
page.click("#inbox li .visit")
time.sleep(1)
opened = re.search(r"at=(\d+)", page.driver.current_url)[1]
verdict("big" in row["text"] and "ended" in row["end"].lower(), f"big lasts; its row: {row}; link is {int(opened) - inbox()['big']['version']} s off")
