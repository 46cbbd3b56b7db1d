"""After `upgrade finish`, a new alias still takes a position out of a book if the book was last changed before the upgrade.

Promise: the changelog's "A new alias no longer changes a position or a past gain. Spellings of one instrument add up", which is to hold from
  `upgrade finish` on. G1, K1. 0.8.0 has the bug too.
Trigger: under 0.8.0 a book is put with A0.N=5,000,000, and A0=3,000,000 is then added by PATCH. The cluster is upgraded and finished, and only
  then A0.N becomes an alias of A0. The book has 3,000,000 for 8,000,000. With "control" the book is made after the upgrade.
Cause: for_each_spelling (risk/books/book.hpp) lets changes without is_by_spelling end today's aliases, and nothing restates such books at the
  switch, while the aliases of their time are still known.
"""
from books_rig import *

table = folder() / "names.csv"
table.write_text("symbol,name,sector,aliases\nA0,First,Energy,\n")
use(OLD)
cluster = Cluster("--names", table)
cluster.market()


def make():
    cluster.must("PUT", "/v1/books/alpha", {"positions": {"A0.N": 5e6, "B0": 1e6}})
    cluster.must("PATCH", "/v1/books/alpha", {"positions": {"A0": 3e6}})


if "control" not in sys.argv[2:]:
    make()
use(NEW)
for name in cluster.nodes:
    restart(cluster, name)
    cluster.run("status", "--wait", 40, "--expect", "ready")
cluster.run("upgrade", "finish")
time.sleep(2)
if CONTROL:
    make()
look = lambda: cluster.must("GET", "/v1/books/alpha")["positions"]
before = look()
(cluster.dir / tomllib.loads(cluster.file.read_text())["names"]).write_text("symbol,name,sector,aliases\nA0,First,Energy,A0.N\n")
restart(cluster, *cluster.publishers)
verdict(sum(look().values()) != sum(before.values()), f"before the alias: {before}; after it: {look()}")
