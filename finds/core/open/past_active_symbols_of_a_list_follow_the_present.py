"""`/v1/symbols?view=LIST&version=PAST` calls a symbol active that had never been quoted by then, so its answer about the past changes.

Promise: H1 and H4 (spec/api.md: "`active` those that could have an edge at `version`: in a list view, all but the unknown").
Trigger: a list with over 100 unknown symbols, of which a later one in the alphabet is first quoted after that version.
Cause: src/server/history/history.cpp, active_in(). A result names only 100 unknown symbols, and for the rest it goes by the log's present symbols.
With the argument "control" the list has 50 unknown symbols.
"""
from firm_rig import *
import comove as client

cluster = Cluster()
cluster.market("A")
cluster.must("PUT", "/v1/views/mine", {"symbols": [f"A{n}" for n in range(12)] + [f"N{n}" for n in range(49 if CONTROL else 149)] + ["ZNEW"]})
time.sleep(2)
result = cluster.must("GET", "/v1/latest?view=mine")
active = lambda: cluster.must("GET", f"/v1/symbols?view=mine&version={result['version']}")["active"]
then = active()
time.sleep(2)
with client.Feed(cluster.file, line="new") as feed:
    for number in range(6):
        feed.send("ZNEW", 50 + number / 100)
        time.sleep(0.5)
now = active()
verdict(now != then, f"the result has {result['instruments']} instruments; its active symbols were {len(then)}, and are now {len(now)}: {set(now) - set(then) or ''}")
