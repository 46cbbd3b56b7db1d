"""Who may retire the line that stands for a site, and where that goes."""

import shutil
import time

from support import LocalCluster, comove, json_lines, wait_for
from support.cluster import frozen
from support.planned import PlannedCluster


def test_a_site_is_retired_at_the_main_log_though_sites_share_every_name(tmp_path):
    with LocalCluster(tmp_path, "--site", "east=*", "--site", "west=*") as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        for _ in range(150):  # Now and then the idle site ends the command's run first.
            assert "until the site is back" in cluster.run("retire", "site.east").stdout


def next_missing_lines(cluster):
    """Those of a result whose window closes after this call."""
    def newer():
        messages = json_lines(cluster.run("watch", "--json", "--count", 1).stdout)
        return [each for each in messages if each.get("version", 0) > asked]

    asked = time.time()
    return wait_for(newer)[0]["missing_lines"]


def test_retiring_a_site_needs_the_node_token(tmp_path):
    with PlannedCluster(tmp_path / "cluster", "--site", "east") as cluster:
        credentials = tmp_path / "producer" / "credentials"
        credentials.mkdir(parents=True)
        for name in ("authority.pem", "feed.token"):
            shutil.copy(cluster.folder / "credentials" / name, credentials)
        file = shutil.copy(cluster.file, credentials.parent)
        cluster.run("status", "--wait", 60, "--expect", "up")
        market = "gen", "--instruments", 20, "--history", 0, "--line"
        cluster.run(*market, "east", "--seconds", 1)
        with frozen([node for node in cluster.nodes("gateway") if node["site"]]):
            cluster.spawn(*market, "home")
            wait_for(lambda: "site.east" in next_missing_lines(cluster))
            refused = comove("retire", "site.east", "--cluster", file, check=False)
            assert refused.returncode == 1 and "needs the node token" in refused.stderr
            assert "site.east" in next_missing_lines(cluster)
            cluster.run("retire", "site.east")
            assert "site.east" not in next_missing_lines(cluster)
