"""What a node's process must survive."""

import contextlib
import os
import resource
import signal
import socket
import subprocess

import pytest

from support import BINARY, LocalCluster, wait_for


def test_a_node_outlives_its_log_reader_and_a_crowd_beyond_the_soft_limit(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster, contextlib.ExitStack() as stack:
        gateway = cluster.nodes("gateway")[0]
        cluster.stop()
        hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        for node in cluster.nodes("gateway"):
            process = subprocess.Popen(
                [BINARY, "node", "--cluster", cluster.file, "--name", node["name"]]
                + ["--data", tmp_path / node["name"]],
                stderr=subprocess.PIPE,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard)),
            )
            stack.callback(process.wait)
            stack.callback(process.terminate)
            process.stderr.close()

        def all_ready():
            return all(node["state"] == "ready" for node in cluster.nodes("gateway"))

        wait_for(all_ready)
        for _ in range(100):
            stack.enter_context(socket.create_connection(("127.0.0.1", gateway["port"])))
        assert all_ready()


def test_a_searcher_that_never_rests_searches_in_the_idle_class_and_answers_outside_it(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        cluster.stop()
        text = cluster.file.read_text()
        cluster.file.write_text(text.replace("search_duty = 0.25", "search_duty = 1"))
        command = [BINARY, "node", "--cluster", cluster.file, "--name", "searcher-1"]
        with subprocess.Popen([*command, "--data", tmp_path / "searcher-1"]) as node:
            try:
                wait_for(lambda: cluster.nodes("searcher")[0]["state"] == "cut off")
                threads = map(int, os.listdir(f"/proc/{node.pid}/task"))
                assert os.SCHED_IDLE in map(os.sched_getscheduler, threads)
                assert os.sched_getscheduler(node.pid) == os.SCHED_BATCH
            finally:
                node.terminate()


def test_up_outlives_its_log_reader(tmp_path):
    cluster = LocalCluster(tmp_path)
    command = [BINARY, "up", "--data", tmp_path, "--port", str(cluster.port), "--searchers", "1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as up, contextlib.ExitStack() as stack:
        stack.callback(up.terminate)
        up.stderr.close()
        cluster.run("status", "--wait", 60, "--expect", "up")
        pid = cluster.nodes("judge")[0]["pid"]
        os.kill(pid, signal.SIGKILL)
        wait_for(lambda: cluster.nodes("judge")[0]["pid"] not in (None, pid))


@pytest.mark.parametrize("in_terminal", [False, True])
def test_a_hangup_stops_up_only_in_a_terminal(tmp_path, in_terminal):
    cluster = LocalCluster(tmp_path)
    command = [BINARY, "up", "--data", tmp_path, "--port", str(cluster.port), "--searchers", "1"]
    with contextlib.ExitStack() as stack:
        _, terminal = (stack.enter_context(open(end, "rb", 0)) for end in os.openpty())
        session = ["setsid", "--ctty"] if in_terminal else ["setsid"]
        session += ["env", "--default-signal=HUP"]  # These tests may themselves run under nohup.
        up = stack.enter_context(subprocess.Popen(session + command, stdin=terminal))
        stack.callback(up.terminate)
        cluster.run("status", "--wait", 60, "--expect", "up")
        pids = [node["pid"] for node in cluster.nodes()]
        up.send_signal(signal.SIGHUP)
        if in_terminal:
            assert up.wait(60) == 0
            return
        os.kill(pids[0], signal.SIGHUP)
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert up.poll() is None and [node["pid"] for node in cluster.nodes()] == pids
