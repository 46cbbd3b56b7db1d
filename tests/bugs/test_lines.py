"""What a log cannot yet know of a line."""

import contextlib
import time

from operations.test_released_formats import MOVED, RELEASES, file_of, has_moves, restore
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("of lines that 0.5.0 had moved")
def test_feed_does_not_call_stored_what_the_lines_first_log_has_lost(tmp_path):
    [release] = filter(has_moves, RELEASES)
    cluster = restore(release, tmp_path, "east-gateway-?/*")
    with contextlib.ExitStack() as ending:
        ending.push(cluster)
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path)
        assert "site east is founded" in cluster.found()
        cluster.run("retire", "site.east")
        done = cluster.run("feed", file_of(cluster, MOVED["ose"]), "--line", "ose", check=False)
    with promised():
        assert "stored before" not in done.stdout


@known_bug("of sparse delayed feeds", always=False)
def test_a_delayed_feed_is_named_before_its_first_bar_after_a_backlog(tmp_path):
    with NodeCluster(tmp_path, "window = 200\nmax_gap = 120") as cluster:
        delayed, reached = cluster.pipe("--line", "delayed"), int(time.time()) - 30
        bars = "".join(f"{reached - age},A,100\n" for age in (120, 60, 0))
        delayed.stdin.write(f"ts,symbol,price\n{bars}")
        delayed.stdin.flush()
        cluster.spawn("gen", "--instruments", 5, "--history", 0)
        result = wait_for(lambda: (r := cluster.latest()) and r["version"] > reached + 40 and r)
    named = (result.get(f"{kind}_lines", ()) for kind in ("missing", "overdue", "silent"))
    with promised():
        assert any("delayed" in lines for lines in named)
