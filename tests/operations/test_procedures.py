"""The operator's procedures in docs/, followed step by step."""

import shutil
import subprocess
import time

import pytest

from support import comove, wait_for
from support.planned import PlannedCluster

SPARE = "127.0.0.5"


@pytest.fixture
def cluster(tmp_path):
    with PlannedCluster(tmp_path) as running:
        yield running


def send(cluster, symbol, *flags):
    quotes = cluster.folder / "quotes.csv"
    quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},{symbol},10.00,10.01\n")
    cluster.run("feed", quotes, *flags)


def stored(cluster):
    return [row.split(",")[1] for row in cluster.run("export", "quotes").stdout.splitlines()[1:]]


def await_gateways(cluster):
    wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))


def restart_in_turn(cluster, hosts):
    for host in hosts:
        cluster.stop_machine(host)
        cluster.start_machine(host)
        await_gateways(cluster)


def test_a_lost_machine_is_replaced_under_its_own_address(cluster):
    first, second, _ = cluster.HOSTS
    send(cluster, "BEFORE")
    cluster.stop_machine(first)
    shutil.rmtree(cluster.folder / first)
    send(cluster, "DURING")
    cluster.start_machine(first)
    await_gateways(cluster)
    cluster.stop_machine(second)
    send(cluster, "AFTER")
    assert stored(cluster) == ["BEFORE", "DURING", "AFTER"]


def test_a_lost_machine_is_replaced_under_a_new_address(cluster):
    lost, *others = cluster.HOSTS
    send(cluster, "BEFORE")
    cluster.stop_machine(lost)
    cluster.file.write_text(cluster.file.read_text().replace(lost, SPARE))
    cluster.start_machine(SPARE)
    for host in others:
        cluster.stop_machine(host)
        cluster.start_machine(host)
    # The file alone moves no vote.
    states = ["no quorum", "no quorum", "no seat"]
    wait_for(lambda: sorted(node["state"] for node in cluster.nodes("gateway")) == states)
    [name] = [node["name"] for node in cluster.nodes("gateway") if node["host"] == SPARE]
    cluster.run("gateways", "replace", name, SPARE, "--gone", "--wait", 60)
    await_gateways(cluster)
    cluster.stop_machine(others[0])
    send(cluster, "AFTER")
    assert stored(cluster) == ["BEFORE", "AFTER"]


def test_a_backup_of_one_gateway_restores_the_cluster(cluster, tmp_path):
    send(cluster, "KEPT")
    await_gateways(cluster)
    gateway = wait_for(lambda: [node for node in cluster.nodes() if node["leader"]])[0]
    cluster.stop_machine(gateway["host"])
    shutil.copytree(gateway["data"], tmp_path / "backup")
    cluster.start_machine(gateway["host"])
    send(cluster, "NEWER")

    cluster.stop()
    for host in cluster.HOSTS:
        shutil.rmtree(cluster.folder / host)
    shutil.copytree(tmp_path / "backup", gateway["data"])
    cluster.founds = True
    cluster.start()
    await_gateways(cluster)
    cluster.stop_machine(gateway["host"])
    send(cluster, "AFTER")
    assert stored(cluster) == ["KEPT", "AFTER"]


def test_the_certificate_is_renewed_while_the_cluster_runs(cluster, tmp_path):
    comove("plan", "--hosts", tmp_path / "hosts", "--secure", "--out", tmp_path / "new/c.toml")
    old, new = tmp_path / "credentials", tmp_path / "new/credentials"
    with (old / "authority.pem").open("a") as trusted:
        trusted.write((new / "authority.pem").read_text())
    restart_in_turn(cluster, cluster.HOSTS)
    for name in ("node.pem", "node.key"):
        shutil.copy(new / name, old)
    restart_in_turn(cluster, cluster.HOSTS)
    shutil.copy(new / "authority.pem", old)
    send(cluster, "RENEWED")
    assert stored(cluster) == ["RENEWED"]


def test_a_certificate_from_another_authority_must_name_its_host(tmp_path):
    named, unnamed, _ = PlannedCluster.HOSTS
    with PlannedCluster(tmp_path) as cluster:
        cluster.stop()
        files = tmp_path / "credentials"
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=a firm",
             "-addext", f"subjectAltName=IP:{named}", "-keyout", files / "node.key",
             "-out", files / "node.pem"], check=True, capture_output=True,
        )
        shutil.copy(files / "node.pem", files / "authority.pem")
        cluster.start_machine(named)
        cluster.start_machine(unnamed)

        def only_the_named_host_is_trusted():
            nodes = {node["host"]: node for node in cluster.nodes("gateway")}
            return nodes[named]["pid"] and "certificate" in nodes[unnamed]["detail"]

        wait_for(only_the_named_host_is_trusted)
