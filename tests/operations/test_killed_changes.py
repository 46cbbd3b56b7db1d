"""`gateways add` and `replace` are killed at each step that shows, and so are gateways."""

import contextlib
import os
import signal

import pytest

from operations.test_gateways import SPARES, seats
from operations.test_procedures import await_gateways, send, stored
from operations.test_restoring import kill_at_each_call
from support import wait_for
from support.planned import PlannedCluster
from support.users import audited


def kill(cluster, command, newcomers):
    """Kills the command, the leader and the newcomers, which their `up` restarts."""
    command.kill()
    command.wait()
    for node in cluster.nodes("gateway"):
        if node["pid"] and (node["leader"] or node["host"] in newcomers):
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)


def progress(cluster):
    """Each seat's host, and whether it votes."""
    return tuple((host, "no vote" not in state) for host, state in seats(cluster))


def await_leader(cluster):
    wait_for(lambda: any("leader" in state for _, state in seats(cluster)))


@pytest.mark.parametrize(("words", "newcomers", "count"), [
    (["add"], SPARES[:2], 5),
    (["replace", "gateway-2"], SPARES[:1], 3),
])
def test_the_command_is_given_again_until_it_ends(tmp_path, words, newcomers, count):
    with PlannedCluster(tmp_path) as cluster:
        await_gateways(cluster)
        send(cluster, "BEFORE")
        seen = {progress(cluster)}

        command = cluster.spawn("gateways", *words, *newcomers)
        assert "now lists the new gateways" in command.stdout.readline()
        kill(cluster, command, newcomers)
        for host in newcomers:
            cluster.start_machine(host)

        while command.returncode != 0:
            await_leader(cluster)
            command = cluster.spawn("gateways", *words, *newcomers)
            wait_for(lambda: command.poll() is not None or progress(cluster) not in seen)
            seen.add(progress(cluster))
            if command.poll() is None:
                kill(cluster, command, newcomers)
            assert command.returncode in (0, -signal.SIGKILL)

        assert [votes for _, votes in progress(cluster)] == [True] * count
        assert set(newcomers) <= {host for host, _ in progress(cluster)}
        send(cluster, "AFTER")
        assert stored(cluster) == ["BEFORE", "AFTER"]


@pytest.mark.parametrize(("words", "newcomers", "is_down", "count"), [
    (["add"], SPARES[:2], False, 5),
    (["replace", "gateway-2"], SPARES[:1], False, 3),
    (["replace", "gateway-2"], SPARES[:1], True, 3),
    (["replace", "--gone", "gateway-2"], SPARES[:1], True, 3),
])
def test_the_command_is_killed_at_each_of_its_calls(tmp_path, words, newcomers, is_down, count):
    with PlannedCluster(tmp_path) as cluster:
        await_gateways(cluster)
        send(cluster, "BEFORE")
        if is_down:
            cluster.stop_machine(seats(cluster)[1][0])
            await_leader(cluster)
        kill_at_each_call(cluster, *words, *newcomers, until="now lists the new gateways")
        for host in newcomers:
            cluster.start_machine(host)

        kill_at_each_call(cluster, *words, *newcomers)
        assert [votes for _, votes in progress(cluster)] == [True] * count
        assert set(newcomers) <= {host for host, _ in progress(cluster)}
        send(cluster, "AFTER")
        assert stored(cluster) == ["BEFORE", "AFTER"]


def test_a_replace_that_gives_up_says_that_it_has_rewritten_the_file(tmp_path):
    with PlannedCluster(tmp_path) as cluster:
        await_gateways(cluster)
        cluster.stop_machine(seats(cluster)[1][0])
        await_leader(cluster)
        before = cluster.file.read_text()
        done = cluster.run("gateways", "replace", "gateway-2", SPARES[0], "--wait", 0, check=False)
        assert "gave up" in done.stderr and cluster.file.read_text() != before
        assert "lists the new gateway" in done.stdout + done.stderr


def test_an_interrupted_change_is_audited_and_not_undone_in_silence(tmp_path):
    def interrupt(*words):
        return cluster.run("gateways", *words, "--wait", 0, check=False).stderr

    elsewhere = "127.0.0.99"
    with PlannedCluster(tmp_path) as cluster:
        await_gateways(cluster)
        assert "gave up" in interrupt("replace", "gateway-2", elsewhere)
        audited(cluster, event="change", what=f"asked to move gateway-2 to {elsewhere}")
        assert f"`comove gateways replace gateway-2 {elsewhere}`" in interrupt("add", *SPARES[:2])
        audited(cluster, event="change", what="asked to add gateways")
