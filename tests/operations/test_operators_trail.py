"""Each change by an operator is in the audit trail, also if the main log was out of reach."""

from pathlib import Path

from support import json_lines
from support.cluster import frozen, wait_for
from support.planned import PlannedCluster
from support.users import audited


def test_a_site_that_is_restored_without_the_main_log_is_audited(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path, "--site", "east", "--searchers", 1) as cluster:
        cluster.restore(site="east")
        cluster.found("--main")
        main = [node for node in cluster.nodes("gateway") if node["name"].startswith("gateway")]
        with frozen(main):
            cluster.found("--site", "east")
        audited(cluster, what="restored the log of site east")


def test_changes_of_machines_and_of_the_archive_have_one_line_each(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path / "cluster", "--site", "east", "--searchers", 1) as cluster:
        wait_for(lambda: cluster.run("machines", "patience", 90, check=False).returncode == 0)
        assert cluster.run("machines", "drain", "nowhere", check=False).returncode == 1
        (tmp_path / "archive").mkdir()
        cluster.run("archive", "set", "--to", tmp_path / "archive")
        audited(cluster, what="for the site east")
        lines = [line["what"] for line in json_lines(cluster.run("audit").stdout)]
        assert sum("patience" in line for line in lines) == 1
        assert sum("set the archive" in line for line in lines) == 2
        assert not any("nowhere" in line for line in lines)
