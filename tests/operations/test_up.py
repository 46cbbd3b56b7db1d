"""`comove up` and `comove status` on one machine."""

import contextlib
import os
import signal
import socket
from pathlib import Path

import pytest

from support import LocalCluster, comove, wait_for


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 2) as running:
        running.run("status", "--wait", 60, "--expect", "up")
        yield running


def stat(pid):
    """The process's state letter and its parent."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return "gone", None
    return fields[0], int(fields[1])


def all_ended(nodes):
    return all(stat(node["pid"])[0] in ("gone", "Z") for node in nodes)


def refusal(*arguments):
    done = comove("up", *arguments, check=False, timeout=30)
    assert done.returncode == 1
    return done.stderr


def test_each_node_is_a_process_with_its_own_folder(cluster):
    nodes = cluster.nodes()
    assert len({node["pid"] for node in nodes}) == len(nodes) == 13
    assert [node["role"] for node in nodes if node["leader"]] == ["gateway"]
    for node in nodes:
        assert node["data"] == str(cluster.folder / node["name"])
        yields = os.sched_getscheduler(node["pid"]) == os.SCHED_BATCH
        assert yields == (node["role"] == "searcher")


GIVING_WAY = {("correlator", 0, 8), ("judge", 0, 8), ("relay", 12, 12), ("searcher", 12, 12)}


@pytest.mark.parametrize("instruments, expected", [(200, set()), (12_000, GIVING_WAY)])
def test_only_the_work_on_a_large_graph_gives_way(tmp_path, instruments, expected):
    def lowered():
        """The niceness of each role's loop, and of its lowest thread, where that is not ours."""
        found = set()
        for node in nodes:
            nice = {}
            for task in map(int, os.listdir(f"/proc/{node['pid']}/task")):
                with contextlib.suppress(ProcessLookupError):
                    nice[task] = os.getpriority(os.PRIO_PROCESS, task) - os.nice(0)
            if any(nice.values()):
                found.add((node["role"], nice[node["pid"]], max(nice.values())))
        return found

    if os.nice(0) > 7:
        pytest.skip("the tests themselves run at too low a priority")
    with LocalCluster(tmp_path, "--searchers", 1, "--window", 30) as cluster:
        cluster.run("status", "--wait", 60, "--expect", "up")
        nodes = cluster.nodes()
        cluster.spawn("gen", "--instruments", instruments, "--rate", 0, "--history", 30)
        cluster.run("watch", "--count", 1)
        wait_for(lambda: lowered() == expected)


def test_a_killed_node_comes_back_each_time(cluster):
    for _ in range(3):
        pid = cluster.nodes("judge")[0]["pid"]
        os.kill(pid, signal.SIGKILL)
        wait_for(lambda: cluster.nodes("judge")[0]["pid"] not in (None, pid))


def test_nodes_die_with_their_supervisor_and_the_cluster_reopens(cluster):
    nodes = cluster.nodes()
    os.kill(stat(nodes[0]["pid"])[1], signal.SIGKILL)
    wait_for(lambda: all_ended(nodes))
    assert cluster.run("status", check=False).returncode == 1
    before = cluster.file.read_text()
    cluster.start()
    assert cluster.file.read_text() == before


def test_a_paused_node_is_reported_and_does_not_outlive_an_interrupt(cluster):
    nodes = cluster.nodes()
    os.kill(cluster.nodes("relay")[0]["pid"], signal.SIGSTOP)
    assert cluster.nodes("relay")[0]["state"] == "silent"
    assert cluster.run("status", "--expect", "up", check=False).returncode == 1
    cluster.stop()
    assert all_ended(nodes)


def test_a_folder_in_use_is_refused(cluster):
    assert "another `comove up` is using" in refusal("--data", cluster.folder)


def test_a_busy_port_is_named_and_no_file_is_written(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        message = refusal("--data", tmp_path, "--port", port)
    assert "cannot listen on 127.0.0.1:" in message and "--port" in message
    assert not (tmp_path / "cluster.toml").exists()


def test_flags_that_differ_from_the_file_are_applied_or_refused(cluster):
    cluster.stop()
    for flags in (["--threshold", 0.6], ["--step", 5], ["--view", "slow,horizon=5"]):
        assert "disagree with the settings" in refusal("--data", cluster.folder, *flags)
    assert "not a demo" in refusal("--data", cluster.folder, "--demo")

    with LocalCluster(cluster.folder, "--searchers", 3, "--threshold", "0.50") as moved:
        assert len(moved.nodes("searcher")) == 3
        assert moved.nodes("publisher")[0]["http_port"] == moved.port

    cluster.file.write_text(cluster.file.read_text() + "# A note that must not be lost.\n")
    assert "edit it" in refusal("--data", cluster.folder, "--searchers", 1)


def test_a_bad_names_file_is_refused_before_anything_is_written(tmp_path):
    (tmp_path / "sectors.csv").write_text("no,such,headings\n1,2,3\n")
    assert "names file" in refusal("--data", tmp_path, "--names", tmp_path / "sectors.csv")
    assert not (tmp_path / "cluster.toml").exists()
