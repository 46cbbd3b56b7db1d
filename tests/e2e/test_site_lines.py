"""Who may retire the line that stands for a site, and where that goes."""

import shutil

from support import LocalCluster, comove, wait_for
from support.planned import PlannedCluster


def test_a_site_is_retired_at_the_main_log_though_sites_share_every_name(tmp_path):
    with LocalCluster(tmp_path, "--site", "east=*", "--site", "west=*") as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        assert "until the site is back" in cluster.run("retire", "site.east").stdout


def test_retiring_a_site_needs_the_node_token(tmp_path):
    with PlannedCluster(tmp_path / "cluster", "--site", "east") as cluster:
        credentials = tmp_path / "producer" / "credentials"
        credentials.mkdir(parents=True)
        for name in ("authority.pem", "feed.token"):
            shutil.copy(cluster.folder / "credentials" / name, credentials)
        file = shutil.copy(cluster.file, credentials.parent)
        refused = comove("retire", "site.east", "--cluster", file, check=False)
        assert refused.returncode == 1 and "needs the node token" in refused.stderr
        cluster.run("retire", "site.east")
