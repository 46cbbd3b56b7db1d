"""A delayed feed looks idle after its backlog, and is named all the same."""

import time

from support import wait_for
from support.nodes import NodeCluster


def test_a_delayed_feed_is_named_before_its_first_bar_after_a_backlog(tmp_path):
    with NodeCluster(tmp_path, "window = 200\nmax_gap = 120") as cluster:
        delayed, reached = cluster.pipe("--line", "delayed"), int(time.time()) - 30
        bars = "".join(f"{reached - age},A,100\n" for age in (120, 60, 0))
        delayed.stdin.write(f"ts,symbol,price\n{bars}")
        delayed.stdin.flush()
        cluster.spawn("gen", "--instruments", 5, "--history", 0)
        result = wait_for(lambda: (r := cluster.latest()) and r["version"] > reached + 40 and r)
    named = (result.get(f"{kind}_lines", ()) for kind in ("missing", "overdue", "silent"))
    assert any("delayed" in lines for lines in named)
