"""A secured cluster on three machines: its monitoring, and a rolling restart under load."""

import http.client
import json
import re
import shutil
import socket
import ssl
import time
from pathlib import Path

import pytest

from support import comove, wait_for
from support.planned import PlannedCluster

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with PlannedCluster(tmp_path_factory.mktemp("planned"), "--threshold", 0.4) as running:
        running.spawn("gen", "--profile", "desk", "--seed", 1)
        running.run("status", "--wait", 120, "--expect", "results")
        running.run("status", "--wait", 120, "--expect", "ready")
        yield running


def dial(cluster, node):
    tls = ssl.create_default_context(cadata=cluster.credential("authority.pem"))
    return http.client.HTTPSConnection(node["host"], node["metrics_port"], context=tls)


def get(cluster, node, path, token=None):
    connection = dial(cluster, node)
    headers = {"Authorization": f"Bearer {cluster.credential(token)}"} if token else {}
    connection.request("GET", path, headers=headers)
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def scrape(cluster):
    return "".join(get(cluster, node, "/metrics", "view.token")[1] for node in cluster.nodes())


def test_health_is_open_and_metrics_need_the_view_token(cluster):
    for node in cluster.nodes():
        assert get(cluster, node, "/healthz") == (200, "ok\n")
        wait_for(lambda: get(cluster, node, "/readyz")[0] == 200)
        assert get(cluster, node, "/metrics")[0] == 401
        assert get(cluster, node, "/metrics", "feed.token")[0] == 401
        assert f'node="{node["name"]}"' in get(cluster, node, "/metrics", "view.token")[1]


def test_the_metrics_port_names_the_method_that_it_allows(cluster):
    connection = dial(cluster, cluster.nodes("judge")[0])
    connection.request("DELETE", "/healthz")
    with connection.getresponse() as response:
        assert (response.status, response.getheader("Allow")) == (405, "GET")


def test_a_producer_needs_only_the_feed_token(cluster, tmp_path):
    (tmp_path / "credentials").mkdir()
    for name in ("cluster.toml", "credentials/authority.pem", "credentials/feed.token"):
        shutil.copy(cluster.folder / name, tmp_path / name)
    quotes = tmp_path / "quotes.csv"
    quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},GUEST,1,1\n")
    flags = ["--cluster", tmp_path / "cluster.toml", "--json"]
    assert json.loads(comove("feed", quotes, "--line", "guest", *flags).stdout)["acked"] == 1


def test_garbage_and_idle_callers_do_not_block_a_health_check(cluster):
    node = cluster.nodes("judge")[0]
    idle = [socket.create_connection((node["host"], node["metrics_port"])) for _ in range(100)]
    idle[-1].sendall(bytes(range(256)))
    assert get(cluster, node, "/healthz")[0] == 200
    for caller in idle:
        caller.close()


def test_every_stage_is_timed(cluster):
    stages = {"acknowledge", "seal", "correlate", "search", "choose", "close_to_screens"}
    wait_for(lambda: stages <= set(re.findall(r'stage="(\w+)"', scrape(cluster))))


def test_alert_rules_name_real_metrics():
    source = "".join(path.read_text() for path in (ROOT / "src").rglob("*.cpp"))
    rules = (ROOT / "packaging/alerts.yml").read_text()
    for name in re.findall(r"\bcomove_(?!stage_)(\w+?)(?:_total)?\b", rules):
        assert f'"{name}"' in source, name


def test_a_rolling_restart_skips_no_version(cluster, tmp_path):
    record, start = tmp_path / "screen.jsonl", time.time()

    def messages():
        """Not those of the generator's history, of which a screen is shown only part."""
        shown = [json.loads(line) for line in record.read_text().split("\n")[:-1]]
        return [message for message in shown if message.get("version", 0) > start]

    def await_results():
        seen = len(messages())
        wait_for(lambda: sum(message["type"] == "result" for message in messages()[seen:]) >= 2)

    with record.open("w") as out:
        cluster.spawn("watch", "--json", stdout=out)
    await_results()
    for host in cluster.HOSTS:
        cluster.stop_machine(host)
        await_results()
        cluster.start_machine(host)
        cluster.run("status", "--wait", 120, "--expect", "ready")
    await_results()

    versions = [message["version"] for message in messages() if message["type"] == "result"]
    assert versions == list(range(versions[0], versions[-1] + 1))
