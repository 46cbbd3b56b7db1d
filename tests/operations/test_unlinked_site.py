"""A site's gateways are changed through its own log, also while it takes no quotes."""

from pathlib import Path

from support import LocalCluster, wait_for
from support.cluster import frozen


def test_a_gateway_of_a_site_that_the_main_log_has_not_heard_is_replaced(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, "--searchers", 1) as cluster, frozen(cluster.nodes("gateway")):
        cluster.run("sites", "add", "east", *["127.0.0.1"] * 3)
        cluster.spawn("up", "--host", "127.0.0.1", "--only", "east", "--data", tmp_path)
        cluster.found("--site", "east")
        wait_for(lambda: [node["state"] for node in cluster.nodes()].count("not linked") == 3)
        command = cluster.spawn("gateways", "replace", "east-gateway-2", "127.0.0.5", "--wait", 60)
        assert "now lists the new gateways" in command.stdout.readline()
        cluster.spawn("up", "--host", "127.0.0.5", "--only", "east", "--data", tmp_path / "new")
        assert "has the log, and votes" in command.communicate(timeout=120)[0]
