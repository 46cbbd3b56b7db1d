"""An empty disk founds no log by itself, and whoever knows one log refuses another."""

import re
import shutil
import subprocess
import time

import pytest

from operations.test_mixed_files import Gateways
from operations.test_procedures import stored
from support import BINARY, LocalCluster, comove, json_lines, wait_for

THREE = "gateway-1", "gateway-2", "gateway-3"


def first_gateway(file):
    return json_lines(comove("status", "--json", "--cluster", file, check=False).stdout)[0]


def await_state(file, *states):
    wait_for(lambda: first_gateway(file)["state"] in states)
    return first_gateway(file)


def is_acknowledged(file, symbol, seconds=3):
    quote = f"ts,symbol,bid,ask\n{time.time_ns()},{symbol},10.00,10.01\n"
    command = BINARY, "feed", "-", "--follow", "--cluster", file
    try:
        return subprocess.run(command, input=quote, text=True, timeout=seconds).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def found(file):
    # Unchecked, so that the tests can also be shown to fail with a release that lacks the command.
    return comove("gateways", "found", "--cluster", file, "--wait", 60, check=False).stdout


def plan(folder, *flags):
    cluster = LocalCluster(folder)
    (folder / "hosts").write_text("127.0.0.1 4\n")
    flags = "--hosts", folder / "hosts", "--out", cluster.file, "--port", cluster.port, *flags
    return cluster, comove("plan", *flags).stdout


def start_three(gateways):
    for number in (1, 2, 3):
        gateways.start(number, gateways.new)
    wait_for(lambda: gateways.states(gateways.new) == ["ready"] * 3)


def wipe(gateways, *folders):
    for folder in folders:
        shutil.rmtree(gateways.cluster.folder / folder)


@pytest.fixture
def grown(tmp_path):
    """Three stopped gateways that grew from one, whose folder of that time is kept as `early`."""
    cluster, _ = plan(tmp_path)
    gateways = Gateways(cluster, 3)
    gateways.old.write_text(gateways.new.read_text().replace("per_host = 3\n", "", 1))
    try:
        gateways.start(1, gateways.old)
        found(gateways.old)
        assert is_acknowledged(gateways.old, "ALONE", 60)
        gateways.kill("gateway-1")
        shutil.copytree(tmp_path / "gateway-1", tmp_path / "early")
        start_three(gateways)
        assert is_acknowledged(gateways.new, "GROWN", 60)
        gateways.kill(*THREE)
        yield gateways
    finally:
        cluster.__exit__()


def test_a_wiped_gateway_with_its_old_file_loses_no_acknowledged_quote(grown):
    wipe(grown, "gateway-1")
    grown.start(1, grown.old)
    wait_for(lambda: first_gateway(grown.old)["pid"])
    acknowledged = ["WIPED"] if is_acknowledged(grown.old, "WIPED") else []
    status = first_gateway(grown.old)
    for number in (2, 3):
        grown.start(number, grown.new)
    wait_for(lambda: grown.states(grown.new)[1:] == ["ready"] * 2)
    assert is_acknowledged(grown.new, "AFTER", 60)
    assert stored(grown.cluster) == ["ALONE", "GROWN", *acknowledged, "AFTER"]
    assert status["state"] == "no log" and "comove gateways found" in status["detail"]
    await_state(grown.new, "ready")
    assert "already keeps log" in found(grown.old)


def test_a_log_founded_in_error_is_never_joined_to_the_first(grown):
    wipe(grown, "gateway-1")
    grown.start(1, grown.old)
    [second] = re.findall(r"has founded log (\w{16})", found(grown.old))
    assert is_acknowledged(grown.old, "SECOND", 60)
    assert not is_acknowledged(grown.new, "MEANT_FOR_THREE")
    grown.kill("gateway-1")
    for number in (1, 2, 3):
        grown.start(number, grown.new)
    wait_for(lambda: grown.states(grown.new) == ["other log"] * 3)
    assert second in await_state(grown.new, "other log")["detail"]

    grown.restart(1, grown.new, wipe=True)
    assert stored(grown.cluster) == ["ALONE", "GROWN"]


def test_a_folder_from_before_the_growth_stops_for_good_once_it_hears_of_it(grown):
    grown.start(1, grown.old, "early")
    await_state(grown.old, "ready")
    grown.start(2, grown.new)
    assert "ran on alone" in await_state(grown.old, "other log")["detail"]
    grown.kill("early", "gateway-2")
    grown.start(1, grown.old, "early")
    await_state(grown.old, "no quorum")
    assert not is_acknowledged(grown.old, "FORKED")


@pytest.mark.parametrize("is_changed", [False, True])
def test_what_such_a_folder_acknowledged_is_saved_as_its_status_says(grown, is_changed):
    cluster = grown.cluster
    if is_changed:
        start_three(grown)
        command = grown.begin("replace", "gateway-3", "127.0.0.1")
        grown.start(3, cluster.file, "newcomer")
        assert command.wait(60) == 0
        grown.kill(*THREE, "newcomer")
    grown.start(1, grown.old, "early")
    assert is_acknowledged(grown.old, "FORKED", 60)
    grown.start(2, cluster.file)
    assert "alone on another port" in await_state(grown.old, "other log")["detail"]
    grown.kill("early", "gateway-2")

    port = re.search(r'role = "gateway".*?\bport = (\d+)', grown.old.read_text(), re.DOTALL)
    aside = cluster.folder / "aside.toml"
    aside.write_text(f"{port.string[:port.start(1)]}{int(port[1]) + 2}{port.string[port.end(1):]}")
    grown.start(1, aside, "early")
    found(aside)
    await_state(aside, "ready")
    rows = comove("export", "quotes", "--cluster", aside).stdout.splitlines()[1:]
    assert [row.split(",")[1] for row in rows] == ["ALONE", "FORKED"]


def test_one_of_three_does_not_lead_alone_with_a_file_from_before_it_moved(grown):
    port = re.search(r'role = "gateway".*?\bport = (\d+)', grown.old.read_text(), re.DOTALL)
    before, after = port.string[:port.start(1)], port.string[port.end(1):]
    grown.old.write_text(f"{before}{int(port[1]) + 2}{after}")
    grown.start(1, grown.old)
    assert await_state(grown.old, "no log", "ready")["state"] == "no log"
    grown.kill("gateway-1")
    start_three(grown)
    assert stored(grown.cluster) == ["ALONE", "GROWN"]


def test_found_says_what_keeps_one_of_three_from_going_on_alone(grown):
    grown.start(1, grown.old)
    await_state(grown.old, "no quorum")
    refused = comove("gateways", "found", "--cluster", grown.old, "--wait", 60, check=False)
    assert refused.returncode == 1 and "start it at another address or port" in refused.stderr


def test_a_producer_with_the_old_file_that_has_met_the_three_refuses_such_a_folder(grown):
    start_three(grown)
    flags = "--profile", "small", "--history", 0, "--cluster", grown.old
    producer = grown.cluster._launch("gen", *flags, stderr=subprocess.PIPE)
    wait_for(lambda: len(stored(grown.cluster)) > 2)
    grown.kill(*THREE)
    grown.start(1, grown.old, "early")
    assert any("alone, but the log that is meant has 3" in str(line) for line in producer.stderr)
    await_state(grown.old, "ready")
    assert len(comove("export", "quotes", "--cluster", grown.old).stdout.splitlines()) == 2


def test_nodes_and_producers_that_run_on_refuse_a_new_log(grown):
    cluster = grown.cluster
    start_three(grown)
    followers = "correlator-1", "judge-1", "publisher-1"
    for name in followers:
        cluster.spawn("node", "--name", name, "--data", cluster.folder / name)
    flags = "--profile", "small", "--cluster", cluster.file
    producer = cluster._launch("gen", *flags, stderr=subprocess.PIPE)
    wait_for(lambda: len(stored(cluster)) > 2 and cluster.latest())
    grown.kill(*THREE)
    wipe(grown, *THREE)
    start_three(grown)

    assert "two logs are never joined" in producer.communicate(timeout=60)[1]
    assert producer.returncode == 1
    assert stored(cluster) == []

    def refuses(node):
        return not node["ready"] and "restart it if the new log is meant" in node["detail"]

    wait_for(lambda: all(refuses(node) for node in cluster.nodes() if node["name"] in followers))


def test_each_log_of_a_single_gateway_is_founded_as_plan_says(tmp_path):
    cluster, advice = plan(tmp_path, "--gateways", 1, "--site", "east")
    commands = re.findall(r"comove (gateways found .*)", advice)
    try:
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path / "data")
        expected = ["no log", "no log"]
        for number, command in enumerate(commands):
            wait_for(lambda: [node["state"] for node in cluster.nodes("gateway")] == expected)
            assert "has founded log" in comove(*command.split()).stdout
            expected[number] = "ready"
        assert expected == ["ready", "ready"]
        cluster.run("status", "--wait", 60, "--expect", "up")
    finally:
        cluster.__exit__()


def test_three_gateways_need_no_command(tmp_path):
    cluster, advice = plan(tmp_path)
    refused = cluster.run("gateways", "found", check=False)
    cluster.__exit__()
    assert "found" not in advice.replace(str(tmp_path), "")
    assert refused.returncode == 1 and "3 gateways found their log together" in refused.stderr
