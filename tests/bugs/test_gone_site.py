"""The main log cannot tell a site that is gone from one that has taken a line behind a cut."""

import contextlib
import subprocess
import time

from e2e.test_line_owners import gateways, stored_prices, write_rows
from support import BINARY, LocalCluster, comove, wait_for
from support.bugs import known_bug, promised
from support.cluster import frozen


@known_bug("of a site that is wrongly called gone", always=False)
def test_a_site_that_was_called_gone_shares_no_row_with_the_main_log(tmp_path):
    file = write_rows(tmp_path / "quotes.csv", 5)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--site", "east=*") as cluster:
        cluster.run("gen", "--instruments", 5, "--history", 0, "--seconds", 1, "--line", "first")
        to_main = cluster.file.with_name("to-main.toml")
        to_main.write_text(cluster.file.read_text().replace(', "*"', ""))
        main, site = gateways(cluster, False), gateways(cluster, True)
        feed = ["feed", file, "--line", "nyse", "--cluster"]
        with contextlib.ExitStack() as later:
            with frozen(main):
                time.sleep(3)  # The site hangs up, so nothing of the line waits in a connection.
                command = [BINARY, *feed, cluster.file, "--follow"]
                first = cluster.adopt(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
                assert any("live, after" in line for line in first.stderr)
                first.terminate()
                first.wait(60)
                later.enter_context(frozen(site))
            cluster.run("retire", "site.east", "--gone")
            comove(*feed, to_main, check=False)
            cluster.run("retire", "site.east")  # Or the site would serve no export.
        cluster.run("status", "--wait", 60, "--expect", "up")
        prices = stored_prices(cluster, may_fail_for="may have quotes twice: line nyse")
        said = cluster.run("export", "quotes", check=False).stderr
        is_doubled = "may have quotes twice" in said
        wait_for(lambda: ("line nyse is also stored by site.east" in cluster.run(
            "status", check=False).stdout) == is_doubled)
    assert prices == list(range(1, 6))
    with promised():
        assert not is_doubled
