"""Slips of an operator, and gateways that are not who they seem."""

import re
import shutil
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from operations.test_founding import is_acknowledged, plan
from operations.test_procedures import await_gateways, send, stored
from support import BINARY, LocalCluster, comove, json_lines, wait_for
from support.nodes import NodeCluster
from support.planned import PlannedCluster

GATEWAYS = "gateway-1", "gateway-2", "gateway-3"


class Movable(NodeCluster):
    """Its gateways move to other ports, while the processes that they leave run on."""

    def begin_replace(self, name, port, *flags, host="127.0.0.1"):
        command = self.spawn("gateways", "replace", name, host, "--port", self.port + port, *flags)
        assert "now lists" in command.stdout.readline()
        return command

    def start_other(self, name, folder, file=None):
        flags = "--name", name, "--data", self.folder / folder, "--cluster", file or self.file
        self.running[folder] = self._launch("node", *flags)

    def move(self, name, port):
        command = self.begin_replace(name, port, "--wait", 60)
        self.start_other(name, f"{name}-moved")
        assert command.wait(90) == 0
        self.wait_for_gateways()

    def states(self, file):
        nodes = json_lines(comove("status", "--json", "--cluster", file, check=False).stdout)
        return [node["state"] for node in nodes if node["role"] == "gateway"]


@pytest.fixture
def cluster(tmp_path):
    with Movable(tmp_path) as running:
        running.first_file = shutil.copy(running.file, tmp_path / "first.toml")
        yield running


def test_a_gateway_moves_back_to_its_old_process(cluster):
    cluster.move("gateway-2", 6)
    wait_for(lambda: cluster.states(cluster.first_file)[1] == "no seat")
    assert cluster.begin_replace("gateway-2", 3, "--wait", 60).wait(90) == 0


def test_another_gateway_at_the_new_address_is_not_taken_for_the_newcomer(cluster):
    cluster.move("gateway-1", 6)
    flags = "127.0.0.1", "--port", cluster.port + 2, "--wait", 3
    refused = cluster.run("gateways", "replace", "gateway-2", *flags, check=False)
    assert refused.returncode == 1 and "gateway-1 runs there" in refused.stderr
    assert cluster.states(cluster.first_file)[1] == "ready"


def test_a_gateway_is_not_counted_twice_under_two_names_of_its_host(cluster):
    cluster.stop_nodes("gateway-2")
    flags = "localhost", "--port", cluster.port + 2, "--gone", "--wait", 3
    refused = cluster.run("gateways", "replace", "gateway-2", *flags, check=False)
    assert refused.returncode == 1 and "gateway-1 is already at" in refused.stderr
    assert cluster.file.read_text() == cluster.first_file.read_text()

    shifted = cluster.folder / "shifted.toml"
    shifted.write_text(cluster.file.read_text().replace(f"= {cluster.port + 2}\n",
                                                        f"= {cluster.port + 3}\n"))
    assert cluster.states(shifted) == ["down"] * 3


def test_status_with_the_old_file_shows_the_gateways_that_were_added(cluster):
    command = cluster.spawn("gateways", "add", "127.0.0.1", "127.0.0.1", "--port", cluster.port + 6)
    assert "now lists" in command.stdout.readline()
    cluster.start_nodes("gateway-4", "gateway-5")
    assert command.wait(90) == 0
    cluster.stop_nodes("gateway-4", "gateway-5")
    assert cluster.states(cluster.first_file)[3:] == ["down", "down"]


def test_replaced_gateways_that_start_empty_take_no_part(cluster):
    send(cluster, "BEFORE")
    for rank, name in enumerate(GATEWAYS):
        cluster.move(name, 6 + rank)
    cluster.stop_nodes(*GATEWAYS)
    for name in GATEWAYS:
        shutil.rmtree(cluster.folder / name)
    cluster.start_nodes(*GATEWAYS, file=cluster.first_file)
    wait_for(lambda: set(cluster.states(cluster.first_file)) <= {"no seat", "no log"})
    assert stored(cluster) == ["BEFORE"]


def test_the_last_replaced_gateway_sends_callers_on_after_its_restart(cluster):
    for rank, name in enumerate(GATEWAYS):
        cluster.move(name, 6 + rank)
    wait_for(lambda: cluster.states(cluster.first_file)[2] == "no seat")
    cluster.stop_nodes(*GATEWAYS)
    cluster.start_nodes("gateway-3", file=cluster.first_file)
    quotes = cluster.folder / "late.csv"
    quotes.write_text("ts,symbol,bid,ask\n1700000000,SENTON,10,10.01\n")
    comove("feed", quotes, "--cluster", cluster.first_file, timeout=90)
    assert stored(cluster) == ["SENTON"]


def test_feed_finds_its_results_by_the_first_replaced_gateway(cluster):
    for rank, name in enumerate(GATEWAYS):
        cluster.move(name, 6 + rank)
        cluster.stop_nodes(name)
    cluster.start_nodes("gateway-1", file=cluster.first_file)
    quotes = cluster.folder / "late.csv"
    quotes.write_text("ts,symbol,bid,ask\n1700000000,SENTON,10,10.01\n")
    comove("feed", quotes, "--cluster", cluster.first_file, timeout=90)
    assert stored(cluster) == ["SENTON"]


def test_wiped_former_gateways_acknowledge_nothing_while_the_present_ones_are_away(cluster):
    for rank, name in enumerate(GATEWAYS):
        cluster.move(name, 6 + rank)
    cluster.stop_nodes(*GATEWAYS, *(f"{name}-moved" for name in GATEWAYS))
    for name in GATEWAYS:
        shutil.rmtree(cluster.folder / name)
    cluster.start_nodes(*GATEWAYS, file=cluster.first_file)
    wait_for(lambda: cluster.states(cluster.first_file) == ["no log"] * 3)
    assert not is_acknowledged(cluster.first_file, "LOST")


def test_most_gateways_are_not_given_up_while_the_rest_runs_on(cluster):
    send(cluster, "BEFORE")
    kept = wait_for(cluster.leader)
    first, second = (name for name in GATEWAYS if name != kept)
    cluster.stop_nodes(first, second)
    command = cluster.begin_replace(first, 6, "--gone", "--wait", 60)
    cluster.start_other(first, "one")
    assert command.wait(90) == 0
    flags = "127.0.0.1", "--port", cluster.port + 7, "--gone", "--wait", 3
    refused = cluster.run("gateways", "replace", second, *flags, check=False)
    assert refused.returncode == 1 and "comove gateways found" in refused.stderr

    cluster.start_other(second, "other")
    assert f"restored from {kept}" in cluster.found()
    assert stored(cluster) == ["BEFORE"]


def test_a_replacement_keeps_the_new_address_of_another_gateway_that_is_gone(tmp_path):
    with Movable(tmp_path, gateway=5) as cluster:
        cluster.stop_nodes("gateway-2", "gateway-4")
        second = cluster.begin_replace("gateway-2", 7, "--gone")
        second.kill()
        fourth = cluster.begin_replace("gateway-4", 8, "--wait", 60)
        ports = [node["port"] - cluster.port for node in cluster.nodes("gateway")[:5]]
        assert ports == [2, 7, 4, 8, 6]
        cluster.start_other("gateway-4", "fourth")
        assert fourth.wait(90) == 0


def test_commands_reach_a_leader_whose_successor_is_awaited(cluster):
    send(cluster, "BEFORE")
    cluster.begin_replace(wait_for(cluster.leader), 6)
    status = ["status", "--wait", 20, "--expect", "quotes"]
    for command in status, ["settings"], ["export", "quotes"]:
        cluster.run(*command, timeout=60)


def test_a_gateway_that_has_restarted_without_a_checkpoint_is_not_called_empty(cluster):
    send(cluster, "BEFORE")
    cluster.stop_nodes("gateway-1")
    send(cluster, "BOTH")
    cluster.stop_nodes("gateway-2")
    (cluster.folder / "gateway-2/checkpoint").unlink(missing_ok=True)  # A new log has none.
    cluster.start_nodes("gateway-2")
    wait_for(lambda: cluster.node("gateway-2")["pid"])
    command = cluster.begin_replace("gateway-1", 6, "--gone", "--wait", 60)
    cluster.start_other("gateway-1", "moved")
    assert command.wait(90) == 0
    assert stored(cluster) == ["BEFORE", "BOTH"]


def test_a_gateway_of_one_up_moves_to_another_port(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        send(cluster, "BEFORE")
        await_gateways(cluster)
        flags = "127.0.0.1", "--port", cluster.port + 60, "--wait", 90
        command = cluster.spawn("gateways", "replace", "gateway-2", *flags)
        assert "now lists" in command.stdout.readline()
        cluster.supervisor.terminate()
        cluster.supervisor.wait(30)
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path)
        assert command.wait(100) == 0
        assert stored(cluster) == ["BEFORE"]


def test_a_gateway_of_one_planned_machine_moves_to_another_port(tmp_path):
    cluster, _ = plan(tmp_path)
    share = "up", "--host", "127.0.0.1", "--data", tmp_path / "data"
    try:
        up = cluster.spawn(*share)
        cluster.found()
        await_gateways(cluster)
        send(cluster, "BEFORE")
        flags = "127.0.0.1", "--port", cluster.port + 60, "--wait", 90
        command = cluster.spawn("gateways", "replace", "gateway-2", *flags)
        assert "now lists" in command.stdout.readline()
        up.terminate()
        up.wait(30)
        cluster.spawn(*share)
        assert command.wait(100) == 0
        assert stored(cluster) == ["BEFORE"]
    finally:
        cluster.__exit__()


def test_another_port_does_not_undo_an_edit(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        pass
    edited = re.sub(r'(role = "judge".*?\bport = )\d+', r"\g<1>65000", cluster.file.read_text(),
                    count=1, flags=re.DOTALL)
    cluster.file.write_text(edited)
    refused = comove("up", "--data", tmp_path, "--port", cluster.port + 1, check=False, timeout=20)
    assert "rewrites only a file of its own" in refused.stderr
    assert cluster.file.read_text() == edited


@pytest.mark.parametrize("site_folder", ["", "-tokyo"])
def test_up_restarts_beside_a_site_that_was_added(tmp_path, site_folder):
    with PlannedCluster(tmp_path) as cluster:
        host = cluster.HOSTS[0]
        cluster.run("sites", "add", "tokyo", host, host, host, "--port", cluster.port + 60)
        flags = "--host", host, "--only", "tokyo", "--data", tmp_path / (host + site_folder)
        site = cluster.spawn("up", *flags)
        cluster.found()
        cluster.run("status", "--wait", 60, "--expect", "up")
        cluster.stop_machine(host)
        if site_folder:
            site.terminate()
            site.wait(30)
        cluster.start_machine(host)
        if site_folder:
            wait_for(lambda: all(node["pid"] for node in cluster.nodes("judge")))
            wait_for(lambda: all(node["pid"] for node in cluster.nodes("gateway")[:3]))
            cluster.spawn("up", *flags)
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert (tmp_path / host / "tokyo-gateway-1").exists() == (not site_folder)


def test_of_two_plans_at_once_one_writes_everything(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 4\n")
    for attempt in range(30):
        out = tmp_path / str(attempt) / "cluster.toml"
        command = BINARY, "plan", "--secure", "--hosts", tmp_path / "hosts", "--out", out
        plans = [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
                                  text=True) for _ in range(4)]
        refusals = [plan.communicate()[1] for plan in plans if plan.wait() != 0]
        assert len(refusals) == 3 and all("a cluster may depend on it" in r for r in refusals)


def test_plan_warns_if_the_main_log_has_one_machine_of_many(tmp_path):
    others = "".join(f"127.0.0.{n} 8 32 @new-york\n" for n in range(2, 6))
    (tmp_path / "hosts").write_text("127.0.0.1 8 32 @london\n" + others)
    plan = comove("plan", "--hosts", tmp_path / "hosts", "--out", tmp_path / "cluster.toml")
    assert "can stop the cluster" in plan.stderr


@pytest.mark.parametrize("header", ["Host", "Origin"])
def test_no_foreign_page_reads_the_metrics(cluster, header):
    url = f"http://127.0.0.1:{cluster.node('gateway-1')['metrics_port']}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert opener.open(url).status == 200
    with pytest.raises(urllib.error.HTTPError, match="403"):
        opener.open(urllib.request.Request(url, headers={header: "page.test"}))


def test_a_feed_sees_its_results_though_the_first_gateway_keeps_another_log(cluster, tmp_path):
    cluster.stop_nodes("gateway-1")
    shutil.copytree(tmp_path / "gateway-1", tmp_path / "abandoned")
    cluster.start_nodes("gateway-1")
    cluster.wait_for_gateways()
    cluster.restore()
    cluster.stop_nodes("gateway-1")
    shutil.rmtree(tmp_path / "gateway-1")
    shutil.copytree(tmp_path / "abandoned", tmp_path / "gateway-1")
    cluster.start_nodes("gateway-1")
    wait_for(lambda: cluster.states(cluster.file) == ["other log", "ready", "ready"])
    (tmp_path / "past.csv").write_text("ts,symbol,bid,ask\n1700000000,A,10.00,10.01\n")
    assert "the newest result is of" in cluster.run("feed", tmp_path / "past.csv").stderr


def test_nor_does_it_take_the_results_of_a_lone_gateway_at_that_address(
    cluster: NodeCluster, tmp_path: Path
) -> None:
    for name, second in ("later.csv", 1_700_000_100), ("past.csv", 1_700_000_000):
        (tmp_path / name).write_text(f"ts,symbol,bid,ask\n{second},A,10.00,10.01\n")
    lone = NodeCluster(tmp_path / "lone", gateway=1)
    text = lone.file.read_text().replace(f"nodes{lone.port}", f"nodes{cluster.port}")
    lone.file.write_text(text)
    with lone:
        lone.run("feed", tmp_path / "later.csv")
        lone.stop_nodes(*lone.names())
        cluster.stop_nodes("gateway-1")
        lone.file.write_text(text.replace(f"port = {lone.port + 2}", f"port = {cluster.port + 2}"))
        lone.start_nodes("gateway-1")
        lone.wait_for_gateways()
        said = cluster.run("feed", tmp_path / "past.csv").stderr
    assert "the newest result is of version 1700000001" in said
