"""A restore can be interrupted anywhere, and revives no access until an operator says so."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys

import pytest

from operations.test_procedures import send, stored
from operations.test_users import await_status, sign_in
from support import BINARY, json_lines, wait_for
from support.nodes import NodeCluster
from support.planned import PlannedCluster
from support.python_client import install_python_client
from support.small_market import ENERGY, start_feed
from support.users import ask, create_token

# Each step of the command begins with a call to a gateway.
KILL_AT_CALL = r"""
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const void* address, unsigned size) {
  static _Atomic int calls;
  if (++calls == atoi(getenv("FATAL_CALL"))) raise(SIGKILL);
  return syscall(SYS_connect, socket, address, size);
}
"""
SEND_AFTER_A_WORD = """
import sys, time, comove
with comove.Feed(sys.argv[1], line="python", history=True) as feed:
    feed.stored_cursor()
    print("open", flush=True)
    input()
    feed.send("PYTHON", 100, 101, time_ns=time.time_ns() - 60 * 10**9)
print("sent")
"""
DESK = "/v1/views/desk@user:ann"


def answer(cluster, method, path, token, body=None):
    request = (cluster, method, path, token, None, body)
    return wait_for(lambda: (got := ask(*request)).status != 503 and got)


def back_up(cluster):
    cluster.run("status", "--wait", 60, "--expect", "up")
    wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
    leader = wait_for(lambda: [node for node in cluster.nodes("gateway") if node["leader"]])[0]
    cluster.stop()
    shutil.copytree(cluster.folder / leader["host"] / leader["name"], cluster.folder / "backup")
    cluster.start()


def put_back(cluster, copies):
    cluster.stop()
    for rank, folder in enumerate(sorted(cluster.folder.glob("*/gateway-?"))):
        shutil.rmtree(folder)
        if rank < copies:
            shutil.copytree(cluster.folder / "backup", folder)
    for host in cluster.HOSTS:
        cluster.start_machine(host)


def restore_lines(cluster):
    trail = json_lines(cluster.run("audit").stdout)
    return [line for line in trail if "restored the log" in line["what"]]


def kill_at_each_call(cluster, *words, until=None, fewest_calls=9):
    """Runs `gateways` until it ends or says that, and kills it a call later each time."""
    shim = cluster.folder / "kill.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=KILL_AT_CALL.encode(),
                   check=True)
    command = [BINARY, "gateways", *words, "--wait", "60", "--cluster", cluster.file]
    for call in itertools.count(1):
        environment = os.environ | {"LD_PRELOAD": str(shim), "FATAL_CALL": str(call)}
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
        if until and until in done.stdout:
            return done
        if done.returncode != -signal.SIGKILL:
            assert done.returncode == 0 and call > fewest_calls, done.stderr
            return done


def test_a_founding_that_is_killed_at_each_step_ends_in_one_log(tmp_path):
    with NodeCluster(tmp_path, gateway=5) as cluster:
        cluster.stop_nodes(*cluster.names())
        for name in cluster.names("gateway"):
            shutil.rmtree(tmp_path / name)
        cluster.start_nodes(*cluster.names())
        wait_for(lambda: all(node["state"] == "no log" for node in cluster.nodes("gateway")))
        assert "founded" in kill_at_each_call(cluster, "found").stdout
        cluster.wait_for_gateways()
        send(cluster, "FIRST")
        assert stored(cluster) == ["FIRST"]


@pytest.mark.parametrize("copies", [1, 3])
def test_a_restore_that_is_killed_at_each_step_ends_as_one_that_is_not(copies, tmp_path):
    with PlannedCluster(tmp_path / "cluster") as cluster:
        token = create_token(cluster, "leaver")
        back_up(cluster)
        cluster.run("tokens", "revoke", "leaver")
        put_back(cluster, copies)
        if copies > 1:
            cluster.restore()
        wait_for(lambda: all(node["state"] != "down" for node in cluster.nodes("gateway")))

        # It asks each gateway, and then tells most of them. The rest follows by itself.
        done = kill_at_each_call(cluster, "found", fewest_calls=5)

        outputs = done.stdout, cluster.found()
        said, again = (re.findall(r"as \w{16}|token \w+", output) for output in outputs)
        assert said == again and "token leaver" in said
        assert all("restored" in output for output in outputs)
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        await_status(cluster, 401, token)
        assert len(restore_lines(cluster)) == 1


def test_tokens_sessions_and_shares_wait_for_the_operator(tmp_path):
    with PlannedCluster(tmp_path) as cluster:
        ann, bob, cy = (create_token(cluster, name, "--user", name, "--rights", "read,create")
                        for name in ("ann", "bob", "cy"))
        await_status(cluster, 200, cy)
        for name in ("desk", "other", "unshared"):
            body = {"symbols": ENERGY, "shares": ["user:bob"]}
            made = answer(cluster, "PUT", f"/v1/views/{name}", ann, body)
            assert made.status == 201
        view = json.loads(answer(cluster, "GET", DESK, ann).body)
        tickets = [sign_in(cluster, it)[1] for it in (ann, cluster.credential("view.token"))]
        back_up(cluster)
        tickets.append(sign_in(cluster, cluster.credential("view.token"))[1])
        put_back(cluster, 1)
        said = cluster.found()
        assert "token cy" in said and "the shares of view desk@user:ann, with user:bob" in said
        cluster.run("status", "--wait", 60, "--expect", "up")
        # Not even at first.
        for secret in (ann, bob, cy, *tickets):
            assert answer(cluster, "GET", "/v1/cluster", secret).status == 401

        assert "reinstate it" in cluster.run("tokens", "create", "cy", check=False).stderr
        assert "not held" in cluster.run("tokens", "reinstate", "ann", "dee", check=False).stderr
        cluster.run("tokens", "revoke", "--user", "cy")
        cluster.run("tokens", "reinstate", "ann", "bob")
        await_status(cluster, 200, bob)
        assert answer(cluster, "GET", DESK, bob).status == 404
        kept = json.loads(answer(cluster, "GET", DESK, ann).body)
        assert (kept["definition"], kept["shares"]) == (view["definition"], [])

        # An owner who changes a view has decided on its shares.
        assert answer(cluster, "PUT", "/v1/views/other", ann, {"symbols": ENERGY[:3]}).status == 200
        unshared = {"symbols": ENERGY, "shares": []}
        assert answer(cluster, "PUT", "/v1/views/unshared", ann, unshared).status == 200
        said = cluster.run("tokens", "reinstate", "--all").stdout
        assert said == "Reinstated the shares of view desk@user:ann, with user:bob.\n"
        wait_for(lambda: answer(cluster, "GET", DESK, bob).status == 200)
        assert answer(cluster, "GET", "/v1/views/other@user:ann", bob).status == 404

        cluster.stop()
        cluster.start()
        assert "already founded" in cluster.found()
        await_status(cluster, 200, bob)
        for secret in (cy, *tickets):
            await_status(cluster, 401, secret)
        await_status(cluster, 200, sign_in(cluster, ann)[1])
        assert len(restore_lines(cluster)) == 1


def test_nodes_and_producers_that_run_on_follow_a_restore_onto_a_single_gateway(tmp_path):
    client = os.environ | {"PYTHONPATH": install_python_client(tmp_path / "client")}
    with NodeCluster(tmp_path / "cluster", "window = 20\nmin_moves = 5") as cluster:
        command = [sys.executable, "-c", SEND_AFTER_A_WORD, cluster.file]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        producer = cluster.adopt(subprocess.Popen(command, env=client, text=True, **pipes))
        assert producer.stdout.readline() == "open\n"
        leader = cluster.leader()
        cluster.stop_nodes(*cluster.names("gateway"))
        (cluster.folder / leader).rename(cluster.folder / "backup")
        shutil.rmtree(cluster.folder / "gateway-1", ignore_errors=True)
        (cluster.folder / "backup").rename(cluster.folder / "gateway-1")
        cluster.counts["gateway"] = 1
        cluster.write("window = 20\nmin_moves = 5")
        cluster.start_nodes("gateway-1")
        assert "is restored" in cluster.found()

        assert producer.communicate("go\n", timeout=120)[0] == "sent\n"
        start_feed(cluster, history_s=30)
        wait_for(lambda: (result := cluster.latest()) and result["groups"])
        cluster.run("views", "create", "energy", "--symbols", ",".join(ENERGY))
        wait_for(lambda: cluster.latest("energy"))
