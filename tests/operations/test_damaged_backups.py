"""A restore from a damaged folder keeps all that any folder has sound, whatever interrupts it."""

import itertools
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from faults.acts import flip_bit, segments
from operations.test_procedures import send, stored
from support import BINARY, wait_for
from support.nodes import NodeCluster
from support.restoring import move_away, restore_words

SETTINGS = "window = 2\nmin_moves = 1"
# Each step of the command writes, syncs or renames.
KILL_AT_CHANGE = r"""
#include <dlfcn.h>
int atoi(const char*), raise(int);
char* getenv(const char*);
static int calls;
#define STEP(name) \
  long name(long a, long b, long c, long d) { \
    if (++calls == atoi(getenv("FATAL_CALL"))) raise(9); \
    return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d); \
  }
STEP(pwrite) STEP(pwrite64) STEP(fsync) STEP(fdatasync) STEP(rename) STEP(renameat)
"""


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


def files_of(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def lose_a_precious_entry(cluster: NodeCluster) -> list[Path]:
    """Leaves the gateways stopped and empty, and returns the one damaged folder."""
    source, *empty = gateways = cluster.names("gateway")
    for symbol in ["EARLY"] * 8 + ["PRECIOUS"]:
        send(cluster, symbol)
    send_until_covered(cluster, source, "SOUND")
    cluster.stop_nodes(*gateways)
    for name in empty:
        shutil.rmtree(cluster.folder / name)
    spoil(cluster, source, "PRECIOUS")
    return move_away(cluster)


def expect_only_that_loss(cluster: NodeCluster) -> None:
    cluster.start_nodes(*cluster.names("gateway"))
    assert "entries are lost" in cluster.found()
    cluster.wait_for_gateways()
    assert "damaged" not in cluster.run("status", check=False).stdout
    exported = cluster.run("export", "quotes", check=False)
    assert exported.stdout.count(",EARLY,") == 8 and ",SOUND," in exported.stdout
    assert exported.returncode == 1 and "has lost some of the quotes" in exported.stderr


def test_a_restore_that_is_killed_at_any_step_has_changed_nothing(tmp_path: Path) -> None:
    shim = tmp_path / "kill.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim],
                   input=KILL_AT_CHANGE.encode(), check=True)
    with NodeCluster(tmp_path / "cluster", SETTINGS) as cluster:
        [source] = lose_a_precious_entry(cluster)
        before, restored = files_of(source), cluster.folder / "gateway-1"
        command = [BINARY, *restore_words(cluster, [source], "--accept-loss"), "--cluster",
                   cluster.file]
        for call in itertools.count(1):
            environment = os.environ | {"LD_PRELOAD": str(shim), "FATAL_CALL": str(call)}
            assert subprocess.run(command, env=environment).returncode == -signal.SIGKILL
            assert files_of(source) == before
            if (restored / "published").exists():
                break
            assert not [path for path in restored.glob("*") if path.is_file()]
        assert call > 20
        # A gateway that is killed as it moves the files up goes on with that too.
        whole = {restored / path.name: content for path, content in files_of(restored).items()}
        node = [BINARY, "node", "--name", "gateway-1", "--data", restored, *command[-2:]]
        calls = itertools.count(1)
        while (restored / "published").exists():
            environment["FATAL_CALL"] = str(next(calls))
            assert subprocess.run(node, env=environment).returncode == -signal.SIGKILL
        assert files_of(restored) == whole
        expect_only_that_loss(cluster)


@pytest.mark.parametrize("room", [0, 100, 600])
def test_so_has_one_that_runs_out_of_room_or_is_refused(tmp_path: Path, room: int) -> None:
    with NodeCluster(tmp_path, SETTINGS) as cluster:
        sources = lose_a_precious_entry(cluster)
        before = files_of(sources[0])
        words = [BINARY, *restore_words(cluster, sources), "--cluster", cluster.file]
        full = ["prlimit", f"--fsize={room}", *words, "--accept-loss"]
        for command, cause in (full, "too large"), (words, "--accept-loss"):
            # It goes on ignoring SIGXFSZ.
            failed = subprocess.run(command, capture_output=True, text=True, restore_signals=False)
            assert failed.returncode == 1 and cause in failed.stderr
            assert files_of(sources[0]) == before and not list(tmp_path.glob("gateway-1*/"))
        subprocess.run([*words, "--accept-loss"], check=True)
        expect_only_that_loss(cluster)


@pytest.mark.parametrize(("gateways", "older_copies"), [(5, 1), (3, 1), (3, 2)])
def test_a_damaged_and_an_older_folder_restore_what_either_has(tmp_path, gateways, older_copies):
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
        assert "comove restore" in cluster.run("gateways", "found", check=False).stderr
        said = cluster.restore()
        assert f"/{newer}; restored into" in said and "lost" not in said
        quotes = tmp_path / "new.csv"
        quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},NEW,10.00,10.01\n")
        cluster.run("feed", quotes, "--line", "new")
        symbols = [symbol for symbol in stored(cluster) if symbol != "LAST"]
        assert symbols == ["PRECIOUS", "EARLY", *["LATE"] * 10, "NEW"]
