"""Gateways that restart with an old or a new cluster file, and what `gateways` then reports."""

import json
import shutil

import pytest

from operations.test_procedures import send, stored
from operations.test_released_formats import RELEASES, like, observe, restore
from support import LocalCluster, comove, json_lines, wait_for


class Gateways:
    """The gateways of a cluster, each started and stopped by itself."""

    def __init__(self, cluster, count):
        self.cluster, self.count = cluster, count
        self.old, self.new = cluster.folder / "old.toml", cluster.file
        self.running = {}
        shutil.copy(self.new, self.old)

    def start(self, number, file, folder=None):
        folder = folder or f"gateway-{number}"
        flags = ["--name", f"gateway-{number}", "--data", self.cluster.folder / folder]
        self.running[folder] = self.cluster._launch("node", *flags, "--cluster", file)

    def kill(self, *folders):
        processes = [self.running.pop(folder) for folder in folders]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def states(self, file):
        nodes = json_lines(comove("status", "--json", "--cluster", file, check=False).stdout)
        return [node["state"] for node in nodes if node["role"] == "gateway"]

    def restart(self, number, file, wipe=False):
        self.kill(f"gateway-{number}")
        if wipe:
            shutil.rmtree(self.cluster.folder / f"gateway-{number}")
        self.start(number, file)
        wait_for(lambda: self.states(self.old)[number - 1] == "ready")

    def begin(self, *change):
        flags = ["--port", self.cluster.port + 60, "--wait", 100]
        command = self.cluster.spawn("gateways", *change, *flags)
        while "now lists" not in command.stdout.readline():
            assert command.poll() is None
        return command


@pytest.fixture
def gateways(request, tmp_path):
    cluster = LocalCluster(tmp_path)
    (tmp_path / "hosts").write_text("127.0.0.1 4\n")
    flags = ["--gateways", request.param, "--port", cluster.port]
    comove("plan", "--hosts", tmp_path / "hosts", "--out", cluster.file, *flags)
    running = Gateways(cluster, request.param)
    try:
        for number in range(1, running.count + 1):
            running.start(number, running.old)
        for name in (node["name"] for node in cluster.nodes() if node["role"] != "gateway"):
            cluster.spawn("node", "--name", name, "--data", tmp_path / name)
        cluster.found()
        wait_for(lambda: set(running.states(running.old)) == {"ready"})
        send(cluster, "BEFORE")
        yield running
    finally:
        cluster.__exit__()


@pytest.mark.parametrize("gateways", [3, 5], indirect=True)
@pytest.mark.parametrize("old_runs", [True, False])
def test_a_replacement_goes_on_through_restarts_and_unseats_the_old_gateway(gateways, old_runs):
    if not old_runs:
        gateways.kill("gateway-2")
    command = gateways.begin("replace", "gateway-2", "127.0.0.1")
    if old_runs or gateways.count == 5:
        gateways.restart(1, gateways.new)
        gateways.restart(3, gateways.new, wipe=old_runs)
    else:
        gateways.kill("gateway-1")
        gateways.start(1, gateways.new)
    gateways.start(2, gateways.new, "newcomer")
    assert command.wait(100) == 0
    if not old_runs:
        gateways.start(2, gateways.old)
    wait_for(lambda: gateways.states(gateways.old)[1] == "no seat")
    wait_for(lambda: set(gateways.states(gateways.new)) == {"ready"})
    send(gateways.cluster, "AFTER")
    assert stored(gateways.cluster) == ["BEFORE", "AFTER"]


@pytest.mark.parametrize("gateways", [3], indirect=True)
def test_growth_goes_on_through_restarts_with_either_file(gateways):
    command = gateways.begin("add", "127.0.0.1", "127.0.0.1")
    gateways.restart(1, gateways.new)
    gateways.restart(2, gateways.new, wipe=True)
    gateways.restart(3, gateways.old, wipe=True)
    for number in (4, 5):
        gateways.start(number, gateways.new)
    assert command.wait(100) == 0
    gateways.kill("gateway-1", "gateway-2")
    send(gateways.cluster, "AFTER")
    assert stored(gateways.cluster) == ["BEFORE", "AFTER"]


@pytest.mark.parametrize("gateways", [3], indirect=True)
def test_a_stand_in_is_not_reported_until_the_gateways_have_stored_it(gateways):
    gateways.kill("gateway-2")
    command = gateways.begin("replace", "gateway-2", "127.0.0.1", "--gone")
    assert "Copy its folder" in command.stdout.readline()
    gateways.kill("gateway-1", "gateway-3")
    gateways.start(2, gateways.new, "newcomer")
    while "gateway-1" not in (line := command.stdout.readline()):
        assert line, "the command has ended"
    assert "has yet to store the change" in line
    for number in (1, 3):
        gateways.start(number, gateways.old)
    assert command.wait(100) == 0
    gateways.kill(*gateways.running)
    for number in (1, 3):
        gateways.start(number, gateways.old)
    gateways.start(2, gateways.new, "newcomer")
    send(gateways.cluster, "AFTER")
    assert stored(gateways.cluster) == ["BEFORE", "AFTER"]


def test_a_released_cluster_with_no_roster_takes_a_stand_in(tmp_path):
    [release] = [release for release in RELEASES if release.name == "0.3.0"]
    expected = json.loads((release / "expected.json").read_text())
    cluster = restore(release, tmp_path, "nothing")
    gateways = Gateways(cluster, 3)
    try:
        for number in (1, 3):
            gateways.start(number, gateways.old)
        wait_for(lambda: gateways.states(gateways.old) == ["no quorum", "down", "no quorum"])
        command = gateways.begin("replace", "gateway-2", "127.0.0.1", "--gone")
        gateways.kill("gateway-1")
        gateways.start(1, gateways.new)
        gateways.start(2, gateways.new, "newcomer")
        assert command.wait(100) == 0
        wait_for(lambda: set(gateways.states(gateways.new)) == {"ready"})
        gateways.kill(*gateways.running)
        shutil.rmtree(tmp_path / "gateway-2")
        (tmp_path / "newcomer").rename(tmp_path / "gateway-2")
        cluster.start()
        wait_for(lambda: cluster.get("/v1/results/1700000040")[0] == 200)
        assert like(expected, observe(cluster, release)) == expected
    finally:
        cluster.__exit__()


def test_a_cluster_that_was_never_changed_still_moves_to_other_ports(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        send(cluster, "BEFORE")
        cluster.stop()
        cluster.port += 1
        cluster.start()
        send(cluster, "AFTER")
        assert stored(cluster) == ["BEFORE", "AFTER"]
