"""What a log cannot yet know of a line."""

import contextlib
import subprocess
import time

from e2e.test_line_owners import gateways, stored_prices, write_rows
from operations.test_released_formats import MOVED, RELEASES, file_of, has_moves, restore
from support import BINARY, LocalCluster, comove, wait_for
from support.bugs import known_bug, promised
from support.cluster import frozen
from support.nodes import NodeCluster


@known_bug("of a retired site that takes every line", always=False)
def test_a_line_that_such_a_site_opened_behind_a_cut_is_stored_once(tmp_path):
    file = write_rows(tmp_path / "quotes.csv", 5)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--site", "east=*") as cluster:
        cluster.run("gen", "--instruments", 5, "--history", 0, "--seconds", 1, "--line", "first")
        to_main = cluster.file.with_name("to-main.toml")
        to_main.write_text(cluster.file.read_text().replace(', "*"', ""))
        main, site = gateways(cluster, False), gateways(cluster, True)
        with contextlib.ExitStack() as later:
            with frozen(main):
                time.sleep(3)  # The site hangs up, so nothing of the line waits in a connection.
                command = [BINARY, "feed", file, "--line", "nyse", "--follow", "--cluster",
                           cluster.file]
                first = cluster.adopt(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
                assert any("live, after" in line for line in first.stderr)
                first.terminate()
                first.wait(60)
                later.enter_context(frozen(site))
            cluster.run("retire", "site.east")
            comove("feed", file, "--line", "nyse", "--cluster", to_main, check=False)
        cluster.run("status", "--wait", 60)
        stored = stored_prices(cluster)
    with promised():
        assert len(set(stored)) == len(stored)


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
