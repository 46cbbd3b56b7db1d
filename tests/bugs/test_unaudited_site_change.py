"""The trail is in the main log, and a command at a site keeps no line for it."""

from pathlib import Path

from support import json_lines
from support.bugs import known_bug, promised
from support.cluster import frozen
from support.planned import PlannedCluster


@known_bug("unaudited change of a site")
def test_a_site_that_is_restored_without_the_main_log_is_audited(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path, "--site", "east", "--searchers", 1) as cluster:
        main = [node for node in cluster.nodes("gateway") if node["name"].startswith("gateway")]
        with frozen(main):
            cluster.found("--site", "east", "--restore")
        cluster.run("status", "--wait", 60, "--expect", "up")
        trail = json_lines(cluster.run("audit").stdout)
        with promised():
            assert any("restored the log of site east" in line["what"] for line in trail)
