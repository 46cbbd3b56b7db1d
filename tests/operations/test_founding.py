"""Only a command founds or restores a log, and whoever knows one log refuses another."""

import re
import shutil
import subprocess
import time

import pytest

from operations.test_mixed_files import Gateways
from operations.test_procedures import stored
from support import BINARY, LocalCluster, comove, json_lines, wait_for
from support.restoring import restore_folders, restore_words, snapshot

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
    return comove("gateways", "found", "--cluster", file, "--wait", 60).stdout


def plan(folder, *flags):
    cluster = LocalCluster(folder)
    (folder / "hosts").write_text("127.0.0.1 4\n")
    flags = "--hosts", folder / "hosts", "--out", cluster.file, "--port", cluster.port, *flags
    return cluster, comove("plan", *flags).stdout


def start_three(gateways, founds=False):
    for number in (1, 2, 3):
        gateways.start(number, gateways.new)
    if founds:
        wait_for(lambda: gateways.states(gateways.new) == ["no log"] * 3)
        found(gateways.new)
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
        snapshot(tmp_path / "gateway-1", tmp_path / "early")
        start_three(gateways, founds=True)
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
    assert "already founded" in found(grown.old)


def test_a_log_founded_in_error_is_never_joined_to_the_first(grown):
    wipe(grown, "gateway-1")
    grown.start(1, grown.old)
    [second] = re.findall(r"is founded, as (\w{16})", found(grown.old))
    assert is_acknowledged(grown.old, "SECOND", 60)
    assert not is_acknowledged(grown.new, "MEANT_FOR_THREE")
    grown.kill("gateway-1")
    for number in (1, 2, 3):
        grown.start(number, grown.new)
    wait_for(lambda: grown.states(grown.new) == ["other log", "ready", "ready"])
    assert second in await_state(grown.new, "other log")["detail"]

    grown.restart(1, grown.new, wipe=True)
    assert stored(grown.cluster) == ["ALONE", "GROWN"]


def test_a_folder_from_before_the_growth_stops_for_good_once_it_hears_of_it(grown):
    grown.start(1, grown.old, "early")
    await_state(grown.old, "ready")
    grown.start(2, grown.new)
    assert "restored from the other" in await_state(grown.old, "other log")["detail"]
    grown.kill("gateway-2")
    await_state(grown.old, "no log")
    grown.kill("early")
    grown.start(1, grown.old, "early")
    assert "has been restored" in await_state(grown.old, "no log")["detail"]
    assert not is_acknowledged(grown.old, "FORKED")


def test_what_such_a_folder_acknowledged_can_be_exported(grown):
    grown.start(1, grown.old, "early")
    assert is_acknowledged(grown.old, "FORKED", 60)
    grown.start(2, grown.new)
    await_state(grown.old, "other log")
    grown.kill("gateway-2")
    await_state(grown.old, "no log")
    found(grown.old)
    rows = comove("export", "quotes", "--cluster", grown.old).stdout.splitlines()[1:]
    assert [row.split(",")[1] for row in rows] == ["ALONE", "FORKED"]


def test_one_of_three_does_not_lead_alone_with_a_file_from_before_it_moved(grown):
    port = re.search(r'role = "gateway".*?\bport = (\d+)', grown.old.read_text(), re.DOTALL)
    before, after = port.string[:port.start(1)], port.string[port.end(1):]
    grown.old.write_text(f"{before}{int(port[1]) + 2}{after}")
    grown.start(1, grown.old)
    assert await_state(grown.old, "no seat", "ready")["state"] == "no seat"
    grown.kill("gateway-1")
    start_three(grown)
    assert stored(grown.cluster) == ["ALONE", "GROWN"]


def test_one_of_three_goes_on_alone_when_it_is_told_to(grown):
    grown.start(1, grown.old)
    await_state(grown.old, "no quorum")
    assert "restored from gateway-1" in found(grown.old)
    await_state(grown.old, "ready")


def test_a_backup_waits_for_the_command_and_a_later_one_is_then_refused(grown):
    folder = grown.cluster.folder
    shutil.copytree(folder / "gateway-2", folder / "backup")
    start_three(grown)
    assert is_acknowledged(grown.new, "ABANDONED", 60)
    grown.kill(*THREE)
    (folder / "gateway-3").rename(folder / "later")
    wipe(grown, "gateway-1", "gateway-2")
    (folder / "backup").rename(folder / "gateway-2")
    start_three(grown, founds=True)
    assert is_acknowledged(grown.new, "RESTORED", 60)

    grown.kill(*THREE)
    for number, name in enumerate(["gateway-1", "gateway-2", "later"], 1):
        grown.start(number, grown.new, name)
    wait_for(lambda: grown.states(grown.new) == ["ready", "ready", "other log"])
    assert "already founded" in found(grown.new)
    symbols = stored(grown.cluster)
    assert "ABANDONED" not in symbols and symbols[-1] == "RESTORED"


def test_a_log_that_can_run_is_restored_only_on_demand(grown):
    start_three(grown)
    [before] = re.findall(r"already founded, as (\w{16})", found(grown.new))
    old_way = grown.cluster.run("gateways", "found", "--restore", check=False)
    assert old_way.returncode == 1 and "`comove restore " in old_way.stderr
    running = restore_words(grown.cluster, [grown.cluster.folder / "gateway-2"])
    assert "in use by another process" in grown.cluster.run(*running, check=False).stderr
    assert before in found(grown.new)
    grown.kill(*THREE)
    restore_folders(grown.cluster)
    for number in (1, 2, 3):
        grown.start(number, grown.new)
    [after] = re.findall(r"restored from .*, as (\w{16})", found(grown.new))
    assert after != before and after in found(grown.new)
    assert stored(grown.cluster) == ["ALONE", "GROWN"]


def test_a_producer_with_the_old_file_that_has_met_the_three_refuses_such_a_folder(grown):
    start_three(grown)
    flags = "--profile", "small", "--history", 0, "--cluster", grown.old
    producer = grown.cluster._launch("gen", *flags, stderr=subprocess.PIPE)
    wait_for(lambda: len(stored(grown.cluster)) > 2)
    grown.kill(*THREE)
    grown.start(1, grown.old, "early")
    assert any("two logs are never joined" in str(line) for line in producer.stderr)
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
    start_three(grown, founds=True)

    assert "two logs are never joined" in producer.communicate(timeout=60)[1]
    assert producer.returncode == 1
    assert stored(cluster) == []

    def refuses(node):
        return not node["ready"] and "restart it if the new log is meant" in node["detail"]

    wait_for(lambda: all(refuses(node) for node in cluster.nodes() if node["name"] in followers))


@pytest.mark.parametrize("count", [1, 3])
def test_all_logs_are_founded_by_the_one_command_that_plan_prints(tmp_path, count):
    cluster, advice = plan(tmp_path, "--gateways", count, "--site", "east")
    [command] = re.findall(r"comove (gateways found .*)", advice)
    try:
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path / "data")
        wait_for(lambda: {node["state"] for node in cluster.nodes("gateway")} == {"no log"})
        assert comove(*command.split()).stdout.count("is founded") == 2
        cluster.run("status", "--wait", 60, "--expect", "up")
    finally:
        cluster.__exit__()


def test_commands_that_are_given_at_once_found_one_log(tmp_path):
    cluster, _ = plan(tmp_path, "--searchers", 1)
    try:
        commands = [cluster.spawn("gateways", "found", "--wait", 60) for _ in range(4)]
        cluster.spawn("up", "--host", "127.0.0.1", "--data", tmp_path / "data")
        said = "".join(command.communicate()[0] for command in commands)
        named = re.findall(r"founded, as (\w{16})", said)
        assert len(named) == 4 and len(set(named)) == 1
    finally:
        cluster.__exit__()


def test_up_founds_only_the_log_of_a_file_that_it_has_written(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        wait_for(lambda: not (tmp_path / "unfounded").exists())
        cluster.stop()
        for name in THREE:
            shutil.rmtree(tmp_path / name)
        cluster._launch("up", "--data", tmp_path)
        wait_for(lambda: {node["state"] for node in cluster.nodes("gateway")} == {"no log"})
        assert not is_acknowledged(cluster.file, "LOST")
