"""A restore from a damaged folder keeps all that any folder has sound, whatever interrupts it."""

import resource
import shutil
import signal
import time

import pytest

from faults.acts import flip_bit, segments
from operations.test_procedures import send, stored
from operations.test_restoring import kill_at_each_call
from support import wait_for
from support.nodes import NodeCluster

SETTINGS = "window = 2\nmin_moves = 1"
ONE_BARRIER = 45  # Bytes enough for one entry that stands for a lost one.


def send_until_covered(cluster: NodeCluster, name: str, symbol: str) -> None:
    """Sends the symbol until that gateway's checkpoint has it."""
    checkpoint = cluster.folder / name / "checkpoint"

    def is_covered() -> bool:
        send(cluster, symbol)  # A checkpoint is saved only after a new entry.
        return checkpoint.exists() and symbol.encode() in checkpoint.read_bytes()

    wait_for(is_covered)


def spoil(cluster: NodeCluster, name: str, symbol: str) -> int:
    """Flips a bit in the entry that brought the symbol, and returns its offset."""
    [segment] = segments(cluster.folder / name)
    offset = segment.read_bytes().index(symbol.encode())
    flip_bit(segment, offset)
    return offset


@pytest.mark.parametrize("room", [0, 100, 1 << 30])
def test_a_lossy_restore_outlasts_a_crash_of_its_source(tmp_path, room):
    """The source dies when it has stored none, some or all of the entries after the damage."""
    with NodeCluster(tmp_path, SETTINGS) as cluster:
        source, *empty = gateways = cluster.names("gateway")
        # The limit on a file's size must leave room for what the source prints.
        bulk = tmp_path / "bulk.csv"
        bulk.write_text("ts,symbol,bid,ask\n" + "".join(
            f"{time.time_ns()},BULK{number:050},10.00,10.01\n" for number in range(2000)))
        cluster.run("feed", bulk, "--line", "bulk")
        for symbol in ["EARLY"] * 8 + ["PRECIOUS"]:
            send(cluster, symbol)
        send_until_covered(cluster, source, "SOUND")
        cluster.stop_nodes(*gateways)
        for name in empty:
            shutil.rmtree(tmp_path / name)
        damage = spoil(cluster, source, "PRECIOUS")
        [segment] = segments(tmp_path / source)
        cluster.start_nodes(*gateways, restore_signals=False)  # They ignore SIGXFSZ.
        wait_for(lambda: segment.stat().st_size < damage)
        size = segment.stat().st_size + room
        for name in gateways:
            limit = size if name == source else size + ONE_BARRIER
            resource.prlimit(cluster.running[name].pid, resource.RLIMIT_FSIZE, (limit, limit))

        found = cluster.spawn("gateways", "found", "--wait", 120)
        wait_for(lambda: "cannot store entries" in cluster.log(source) or found.poll() is not None)
        # Each wait gives the others time to copy and to elect, if they may.
        cluster.run("gateways", "found", "--wait", 3, check=False)
        cluster.stop_nodes(source, how=signal.SIGKILL)
        cluster.run("gateways", "found", "--wait", 3, check=False)
        cluster.stop_nodes(*empty, how=signal.SIGKILL)
        cluster.start_nodes(*gateways)

        assert found.wait(120) == 0
        cluster.wait_for_gateways()
        assert not (tmp_path / source / "aside-1-checkpoint").exists()
        exported = cluster.run("export", "quotes", check=False)
        assert exported.stdout.count(",EARLY,") == 8 and ",SOUND," in exported.stdout
        assert exported.returncode == 1 and "has lost some of the quotes" in exported.stderr


@pytest.mark.parametrize(("gateways", "older_copies", "flags"),
                         [(5, 1, []), (3, 1, ["--restore"]), (3, 2, [])])
def test_a_damaged_and_an_older_folder_restore_what_either_has(
        tmp_path, gateways, older_copies, flags):
    with NodeCluster(tmp_path, SETTINGS, gateway=gateways) as cluster:
        newer, older, *rest = names = cluster.names("gateway")
        for symbol in ["PRECIOUS", "EARLY"]:
            send(cluster, symbol)
        wait_for(lambda: b"EARLY" in segments(tmp_path / older)[0].read_bytes())
        cluster.stop_nodes(older)
        for _ in range(10):
            send(cluster, "LATE")
        send_until_covered(cluster, newer, "LAST")
        cluster.stop_nodes(newer, *rest)
        for name in rest:
            shutil.rmtree(tmp_path / name)
        for name in rest[:older_copies - 1]:
            shutil.copytree(tmp_path / older, tmp_path / name)
        spoil(cluster, newer, "PRECIOUS")
        cluster.start_nodes(*names)

        assert wait_for(lambda: {"ready", "no log"} & {cluster.node(older)["state"]}) == {"no log"}
        said = kill_at_each_call(cluster, "found").stdout if gateways > 3 else cluster.found(*flags)
        assert f"restored from {newer}" in said
        cluster.wait_for_gateways()
        quotes = tmp_path / "new.csv"
        quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},NEW,10.00,10.01\n")
        cluster.run("feed", quotes, "--line", "new")
        symbols = [symbol for symbol in stored(cluster) if symbol != "LAST"]
        assert symbols == ["PRECIOUS", "EARLY", *["LATE"] * 10, "NEW"]
