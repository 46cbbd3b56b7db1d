"""A reader's rule names positions, and their loss, that left the book before it was shared. Until `upgrade finish`.

Promise: G9, R4 ("A rule reads only ... what was shared at that version"); the changelog says that this is fixed, and the known issues are "None".
  journal/dating-shares.md admits it ("Rules keep the stored date"). 0.8.0 has it too.
Trigger: all nodes run the new release on a log in format 7. The correlators are down while the owner sells B7, which has lost, and shares the
  book. The reader has a rule on every book. With "control" the upgrade is finished first.
Cause: shard_rules.cpp and evaluation_verdict.cpp use BookHead::counts_after, the stored date, and not Books::readable_after.
"""
from books_rig import *

use(OLD)
c = Cluster(secure=True)
ann, bob = c.user("ann"), c.user("bob")
use(NEW)
c.kill()
c.start(*c.nodes)
c.ready()
if "control" in sys.argv[2:]:
    c.run("upgrade", "finish")
market, now = Market(c, names("AB", 8)), int(time.time())
market.history(range(now - 60, now))
market.play()
wait(lambda: c.ask("GET", "/v1/latest", who=ann)[1].get("version", 0) > now + 2)
c.must("PUT", "/v1/books/alpha", {"positions": {"A0": 1000, "B7": 5e6}}, who=ann)
c.must("PUT", "/v1/rules/all", {"when": "pnl", "above": 100000, "steps": 30}, who=bob)
time.sleep(3)
correlators = [name for name in c.nodes if name.startswith("correlator")]
c.kill(*correlators)
time.sleep(3)
market.move(["B7"], 0.92)
time.sleep(3)
sold = c.must("PATCH", "/v1/books/alpha", {"positions": {"B7": 0}}, who=ann)["first_version"]
time.sleep(2)
shared = c.must("PATCH", "/v1/books/alpha", {"shares": ["user:bob"]}, who=ann)["first_version"]
c.start(*correlators)
time.sleep(10)
told = [(a["version"], a.get("value"), a.get("members")) for a in c.alerts(who=bob) if a["kind"] == "pnl"]
verdict(told, f"B7 was sold at {sold}, and the book shared from {shared}; bob's alerts: {told}")
