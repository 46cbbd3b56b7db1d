"""Commands stop at a signal, the tests' clusters stop whole, and `status` tells of a standstill."""

import signal
import subprocess
from pathlib import Path

import pytest

from support import BINARY, wait_for
from support import cluster as fixtures
from support.nodes import NodeCluster


def test_gen_stops_at_an_early_sigint_also_as_a_background_job(tmp_path):
    cluster = NodeCluster(tmp_path)  # It is never started, so gen waits for it.
    command = ["sh", "-c", 'trap "" INT; exec "$@"', "-", BINARY, "gen", "--cluster", cluster.file]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as gen:
        assert "no gateway takes quotes yet" in gen.stderr.readline()
        gen.send_signal(signal.SIGINT)
        assert gen.wait(60) == -signal.SIGINT


def test_a_cluster_ends_whole_although_a_client_will_not_stop(tmp_path, monkeypatch):
    end = fixtures.end
    with pytest.raises(subprocess.TimeoutExpired), fixtures.LocalCluster(tmp_path) as cluster:
        stuck = cluster.spawn("watch")
        stuck.terminate = lambda: None
        monkeypatch.setattr(fixtures, "end", lambda one: end(one, 0.1 if one is stuck else 20))
    assert (stuck.returncode, cluster.supervisor.returncode) == (-signal.SIGKILL, 0)


def test_status_fails_while_versions_are_sealed_and_get_no_result(tmp_path):
    with NodeCluster(tmp_path) as cluster:
        cluster.stop_nodes("judge-1")
        cluster.spawn("gen", "--profile", "small", "--history", 0)
        wait_for(lambda: "NO RESULTS for view default" in cluster.run("status", check=False).stdout)
        assert cluster.run("status", check=False).returncode == 1
        assert cluster.node(cluster.leader())["stalled_views"] == ["default"]
        cluster.run("status", "--expect", "quotes")
        cluster.start_nodes("judge-1")
        cluster.run("status", "--wait", 60, "--expect", "results")


def test_status_fails_while_a_feed_is_connected_and_every_screen_is_stale(tmp_path: Path) -> None:
    with NodeCluster(tmp_path / "cluster") as cluster:
        cluster.run("status")
        rows = "time,symbol,price\n1700000000,XOM,100\n1700000002,XOM,101\n"
        (quotes := tmp_path / "quotes.csv").write_text(rows)
        feed = cluster.spawn("feed", quotes, "--follow", "--line", "stuck")
        wait_for(lambda: "screens get NO RESULTS" in cluster.run("status", check=False).stdout)
        assert cluster.run("status", check=False).returncode == 1
        assert cluster.run("status", "--wait", 0.1, check=False).returncode == 1
        cluster.run("status", "--expect", "quotes")
        feed.kill()
        wait_for(lambda: "until a feed sends" in cluster.run("status", check=False).stdout)
        assert cluster.run("status", check=False).returncode == 1
        cluster.run("status", "--wait", 60)


def is_past_the_last_result(cluster):
    sealed = cluster.node(cluster.leader())["version"]
    publisher = cluster.node("publisher-1")
    return publisher["state"] == "stale" and publisher["version"] == sealed


def test_a_restart_can_be_checked_in_a_quiet_night(tmp_path: Path) -> None:
    with NodeCluster(tmp_path) as cluster:
        cluster.run("gen", "--instruments", 20, "--history", 0, "--seconds", 2)
        # Night begins once the last result is too old. A publisher is also stale as it starts.
        wait_for(lambda: is_past_the_last_result(cluster))
        cluster.stop_nodes("publisher-1")
        assert cluster.run("status", "--expect", "ready", check=False).returncode == 1
        cluster.start_nodes("publisher-1")
        wait_for(lambda: cluster.node("publisher-1")["state"] == "stale")
        cluster.run("status", "--wait", 60, "--expect", "ready")
        assert cluster.node("publisher-1")["state"] == "stale"
