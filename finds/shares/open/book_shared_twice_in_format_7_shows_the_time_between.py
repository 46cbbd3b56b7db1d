"""A reader whose share was taken away and given again reads the positions that the book had in between, also after `upgrade finish`.

Promise: G9; the changelog's "A reader no longer sees a book's positions from before it"; spec/api.md, "Its present revision stands for any from
  before your present share". 0.8.0 has the bug too; this is a case that a858f1be misses.
Trigger: in format 7 (0.8.0, or 0.9.0 before `upgrade finish`), both shares are given while the newest result stays the same: here the correlators
  are down. With "control" they run.
Cause: both shares then have the same stored date, and Books::shared_after (risk/books/books_past.cpp) takes the first entry with that share and
  date for the start of the present share. It does not check that the later entries all have it.
"""
from books_rig import *

use(OLD)
c = Cluster(secure=True)
c.market()
ann, bob = c.user("ann"), c.user("bob")
c.must("PUT", "/v1/books/alpha", {"positions": {"A0": 1000}}, who=ann)
time.sleep(2)
correlators = [name for name in c.nodes if name.startswith("correlator")]
if "control" not in sys.argv[2:]:
    c.kill(*correlators)
time.sleep(3)


def change(**body):
    version = c.must("PATCH", "/v1/books/alpha", body, who=ann)["first_version"]
    time.sleep(2)
    return version


change(shares=["user:bob"])
change(shares=[])
private = change(positions={"B7": 5e6})
change(positions={"B7": 0})
again = change(shares=["user:bob"])
use(NEW)
c.kill(*(name for name in c.nodes if c.running[name].poll() is None))
c.start(*c.nodes)
c.ready()
c.run("upgrade", "finish")
time.sleep(2)
then = wait(lambda: c.ask("GET", f"/v1/books/alpha@user:ann?version={private}", who=bob)[1].get("positions"))
gains = c.ask("GET", "/v1/pnl", who=bob)[1].get("books")
verdict("B7" in json.dumps([then, gains]), f"B7 was held only at {private}, unshared; shared again from {again}; bob reads {then}, and gains {[(b.get('from'), b['names']) for b in gains or ()]}")
