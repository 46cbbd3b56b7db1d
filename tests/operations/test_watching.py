"""What an operator's own tools get: a dashboard's answers, logs, and systemd's notice."""

import contextlib
import datetime
import json
import os
import re
import socket
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from support import BINARY, LocalCluster, comove, json_lines, wait_for
from support.cluster import frozen, reserve_ports
from support.fetched import ROOT

PROMETHEUS = Path.home() / ".cache/comove/prometheus/usr/bin/prometheus"
FEED = ("gen", "--instruments", 300, "--rate", 5000)


def get(url):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(url, timeout=30) as answer:
        return answer.read().decode()


def test_every_query_of_the_dashboard_has_an_answer(tmp_path):
    dashboard = json.loads((ROOT / "packaging/dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"]
               for target in panel.get("targets", [])]
    port, reservation = reserve_ports()

    def answer(query):
        query = query.replace("$job", "comove").replace("$__rate_interval", "30s")
        found = get(f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(query)}")
        series = json.loads(found)["data"]["result"] if found else []
        return [each for each in series if each["value"][1] != "NaN"]

    with reservation, LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        cluster.spawn(*FEED)
        cluster.run("views", "create", "pair", "--symbols", "A,B")
        cluster.spawn("watch", stdout=subprocess.DEVNULL)
        targets = [f"{node['host']}:{node['metrics_port']}" for node in cluster.nodes()]
        (tmp_path / "prometheus.yml").write_text(json.dumps({
            "rule_files": [str(ROOT / "packaging/alerts.yml")],
            "scrape_configs": [{"job_name": "comove", "scrape_interval": "1s",
                                "static_configs": [{"targets": targets}]}]}))
        cluster.adopt(subprocess.Popen([
            PROMETHEUS, f"--config.file={tmp_path}/prometheus.yml", "--log.level=warn",
            f"--storage.tsdb.path={tmp_path}/series", f"--web.listen-address=127.0.0.1:{port}"]))
        unanswered = list(queries)

        def ask():
            unanswered[:] = [query for query in unanswered if not answer(query)]
            return not unanswered

        with contextlib.suppress(AssertionError):
            wait_for(ask, 90)
        assert len(queries) > 30 and unanswered == []
        release = comove("--version").stdout.strip()
        assert {each["metric"]["release"] for each in answer("comove_build_info")} == {release}


def test_a_publisher_stays_ready_for_callers_without_quotes_but_not_without_the_log(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 0) as cluster:
        publisher = cluster.nodes("publisher")[0]
        probe = f"http://127.0.0.1:{publisher['metrics_port']}/readyz"
        assert wait_for(lambda: get(probe)) != "ready\n"
        with frozen(cluster.nodes("gateway")):
            wait_for(lambda: get(probe) is None)


def logs_of(*arguments, **env):
    return subprocess.run([BINARY, *map(str, arguments)], env=os.environ | env,
                          capture_output=True, text=True).stderr


def test_logs_have_a_time_zone_and_can_be_json(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 4\n")
    plan = ["plan", "--hosts", tmp_path / "hosts", "--out"]
    text = logs_of(*plan, tmp_path / "a/cluster.toml", TZ="Asia/Kolkata")
    assert re.match(r"\[[-\d]{10} [:.\d]{12}\+05:30\] \[comove\] \[warning\] with fewer", text)

    (line,) = json_lines(logs_of(*plan, tmp_path / "b/cluster.toml", TZ="Asia/Kolkata",
                                 COMOVE_LOG_FORMAT="json"))
    age = datetime.datetime.now(datetime.UTC) - datetime.datetime.fromisoformat(line["time"])
    assert (line["level"], line["node"]) == ("warning", "comove")
    assert abs(age.total_seconds()) < 600
    (failure,) = json_lines(logs_of("read", 'no "such"\nfile', COMOVE_LOG_FORMAT="json"))
    assert failure["message"].startswith('no "such"\nfile')
    assert "text or json" in logs_of("read", "-", COMOVE_LOG_FORMAT="xml")


@pytest.fixture
def systemd(monkeypatch):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
        listener.bind(f"\0comove-{os.getpid()}")
        listener.settimeout(120)
        monkeypatch.setenv("NOTIFY_SOCKET", f"@comove-{os.getpid()}")
        yield listener


def test_systemd_is_told_once_when_every_node_answers(systemd, tmp_path):
    cluster = LocalCluster(tmp_path, "--searchers", 1)
    with contextlib.ExitStack() as running:
        running.push(cluster)
        cluster._launch("up", "--data", tmp_path, "--port", cluster.port, "--searchers", 1)
        assert systemd.recv(100) == b"READY=1"
        assert not {node["state"] for node in cluster.nodes()} & {"down"}
        cluster.run("status", "--wait", 60, "--expect", "up")
    systemd.setblocking(False)
    with pytest.raises(BlockingIOError):
        systemd.recv(100)


def test_nor_does_a_node_that_cannot_start_keep_systemd_waiting(systemd, tmp_path):
    (tmp_path / "judge-1").write_text("This is no folder.")
    cluster = LocalCluster(tmp_path)
    with cluster._reservation, contextlib.ExitStack() as running:
        running.callback(cluster.stop)
        cluster._launch("up", "--data", tmp_path, "--port", cluster.port, "--searchers", 1)
        assert systemd.recv(100) == b"READY=1"
        assert cluster.nodes("judge")[0]["state"] == "down"


def test_a_node_that_waits_for_others_does_not_hold_up_its_machine_for_ever(systemd, tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 4\n")
    cluster = LocalCluster(tmp_path)
    with contextlib.ExitStack() as running:
        running.push(cluster)
        comove("plan", "--hosts", tmp_path / "hosts", "--out", cluster.file, "--port", cluster.port)
        cluster.spawn("node", "--name", "gateway-1", "--data", tmp_path / "gateway")
        assert systemd.recv(100) == b"READY=1"
        assert "ready" not in cluster.nodes("gateway")[0]["state"]
