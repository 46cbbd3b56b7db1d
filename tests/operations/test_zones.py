"""What `plan` and `status` say of zones and of losses, and what the publishers tell a browser."""

import json
import tomllib
import urllib.request

import pytest

from support import comove, wait_for
from support.cluster import frozen
from support.planned import PlannedCluster


def plan(folder, *lines):
    (folder / "hosts").write_text("".join(f"{line}\n" for line in lines))
    return comove("plan", "--hosts", folder / "hosts", "--out", folder / "cluster.toml",
                  check=False)


def test_five_hosts_in_three_zones_can_lose_one_or_any_two_hosts(tmp_path):
    done = plan(tmp_path, *(f"127.0.0.{n} 8 zone={zone}" for n, zone in enumerate("aabbc", 2)))
    assert "survive the loss of any one zone, or of any two machines" in done.stdout
    zones = tomllib.loads((tmp_path / "cluster.toml").read_text())["zones"]
    assert {zone["name"]: len(zone["hosts"]) for zone in zones} == {"a": 2, "b": 2, "c": 1}


@pytest.mark.parametrize(("line", "complaint"), [
    ("127.0.0.3", "127.0.0.3 has no zone"),
    ("127.0.0.3 zone=", 'hosts:2: zone "" must be named'),
    ("127.0.0.3 zone=a zone=b", "hosts:2: a host is in one zone"),
])
def test_a_host_without_exactly_one_zone_is_refused(tmp_path, line, complaint):
    done = plan(tmp_path, "127.0.0.2 zone=a", line)
    assert done.returncode == 1 and complaint in done.stderr


class ZonedCluster(PlannedCluster):
    HOSTS = [f"127.0.0.{n}" for n in range(2, 7)]

    def start(self):
        hosts = self.folder / "hosts"
        hosts.write_text("".join(f"{at} 2 zone={zone}\n" for at, zone in zip(self.HOSTS, "aabbc")))
        comove("plan", "--hosts", hosts, "--out", self.file, "--port", self.port, "--searchers", 0)
        self.founds = True
        super().start()

    def status(self):
        return self.run("status", check=False)


def test_status_follows_the_losses(tmp_path):
    with ZonedCluster(tmp_path) as cluster:
        wait_for(lambda: "any one zone, or of any two machines" in cluster.status().stdout)
        publishers = cluster.nodes("publisher")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open("http://{host}:{http_port}/v1/cluster".format(**publishers[0])) as answer:
            assert json.load(answer)["zones"] == [node["zone"] for node in publishers]

        with frozen(cluster.nodes("judge")):
            done = cluster.status()
            assert done.returncode == 1 and "NO RESULTS: it lacks a judge" in done.stdout

        for host in cluster.HOSTS[:2]:
            cluster.stop_machine(host)
        wait_for(lambda: "NOT survive the loss of zone b" in cluster.status().stdout)
        cluster.run("status", "--wait", 60, "--expect", "quotes")
        cluster.stop_machine(cluster.HOSTS[-1])
        wait_for(lambda: "comove gateways found --cluster" in cluster.status().stdout)
