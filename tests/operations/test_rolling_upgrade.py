"""The steps of docs/upgrades.md, from this build to the one that tests/next_release makes."""

import subprocess

from faults import wire
from support import BINARY, comove, wait_for
from support.cluster import NEXT_BINARY
from support.planned import PlannedCluster
from support.small_market import BANKS, ENERGY, start_feed
from support.users import client_file, create_token

TOO_OLD = "the log is in format 9, but this program speaks only up to 8: install the newer release"
CATALOG, LISTS = 70, 71  # Fields of a LedgerState.


def install(cluster, binary, *hosts):
    cluster.binary = binary
    for host in hosts:
        cluster.stop_machine(host)
        cluster.start_machine(host)
        cluster.run("status", "--wait", 60, "--expect", "ready")
    cluster.binary = NEXT_BINARY


def checkpoint_of(gateway):
    with open(f"{gateway['data']}/checkpoint", "rb") as file:
        file.read(int.from_bytes(file.read(12)[8:], "little") + 12)
        return dict(wire.fields(dict(wire.fields(file.read()))[3]))


def last_version_in_format_8(gateway):
    """From the tally that format 9 keeps, if its checkpoint has one. Every second is sealed."""
    state = checkpoint_of(gateway)
    for field, value in wire.fields(state[LISTS]) if state[1] == 9 else ():
        if field == 3 and (entry := dict(wire.fields(value)))[1] == b"format/tally":
            return entry[7] - int(entry[2])


def refusal(cluster, *flags):
    done = cluster.run("upgrade", "finish", *flags, check=False)
    assert done.returncode == 1
    return done.stderr


def test_machines_go_forwards_and_back_until_the_upgrade_is_finished(tmp_path):
    first, second, third = PlannedCluster.HOSTS
    with PlannedCluster(tmp_path, "--site", "east", "--window", 30, "--min-moves", 5) as cluster:
        feed = start_feed(cluster, (ENERGY, BANKS), history_s=40, line="east")
        cluster.run("status", "--wait", 60, "--expect", "ready")
        assert "format 8" in cluster.run("upgrade", "finish").stdout
        last = [node for node in cluster.nodes() if node["host"] == third]

        install(cluster, NEXT_BINARY, first, second)
        names = ", ".join(node["name"] for node in last)
        assert f"{names} cannot speak format 9" in refusal(cluster)
        assert f"can still go back: {names} cannot speak" in cluster.run("status").stdout
        install(cluster, NEXT_BINARY, third)
        assert "comove upgrade finish --cluster" in cluster.run("status").stdout

        # It goes back on a checkpoint, and a view, that the newer release has written.
        token = create_token(cluster, "desk", "--rights", "read,create")
        desk = "--cluster", client_file(cluster, tmp_path / "desk", token)
        comove("views", "create", "oil", "--symbols", ",".join(ENERGY), *desk)
        wait_for(lambda: b"view/oil" in checkpoint_of(last[0]).get(CATALOG, b""))
        install(cluster, BINARY, third)
        assert {node["active_format"] for node in cluster.nodes("gateway")} == {8}

        cluster.stop_machine(third)
        assert f"{names} did not answer" in refusal(cluster)
        cluster.run("upgrade", "finish", "--without", names.replace(" ", ""))
        for node in last:
            if node["role"] in ("relay", "searcher"):
                continue
            flags = ["--cluster", cluster.file, "--name", node["name"], "--data", node["data"]]
            old = subprocess.run([BINARY, "node", *flags], capture_output=True, timeout=60)
            assert old.returncode == 1 and TOO_OLD in old.stderr.decode(), node["name"]

        cluster.start_machine(third)
        assert "format 9.\n" in cluster.run("status", "--wait", 60, "--expect", "ready").stdout
        for site in None, "east":
            gateways = [node for node in cluster.nodes("gateway") if node["site"] == site]
            assert len({wait_for(lambda: last_version_in_format_8(it)) for it in gateways}) == 1
        assert ENERGY[0] in comove("watch", "--view", "oil", "--count", 1, *desk).stdout
        assert "finished the upgrade to format 9" in cluster.run("audit").stdout
        assert feed.poll() is None

        cluster.binary = BINARY
        for command in ["tokens"], ["export", "quotes"]:
            assert TOO_OLD in cluster.run(*command, check=False).stderr
        assert "run the newer one" in refusal(cluster)
