"""A request that the network holds up until its command has been ended undoes no later one."""

import contextlib
import itertools
import re
import socket
import subprocess
import threading

import pytest
from e2e.test_list_view_api import SMALL, ask, get, put

from support import BINARY, LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("given_up"), *SMALL) as running:
        running.run("views", "list")
        yield running


@contextlib.contextmanager
def given_up(cluster, mark, *command, passing=0):
    """Ends the command once it has sent `mark`. That arrives after the block, and is answered.

    The first `passing` requests with the mark are not held up.
    """
    marks = itertools.count()
    held, released, answered = (threading.Event() for _ in range(3))

    def pump(source, sink, has_mark, is_answer):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not is_answer and mark in data and next(marks) >= passing:
                    held.set()
                    released.wait()
                    has_mark.set()
                if is_answer and has_mark.is_set() and (mark in data or b"HTTP/" in data):
                    answered.set()
                with contextlib.suppress(OSError):
                    sink.sendall(data)

    def relay(server, port):
        with contextlib.suppress(OSError):
            while True:
                near = kept(server.accept()[0])
                far = kept(socket.create_connection(("127.0.0.1", port)))
                has_mark = threading.Event()
                start(pump, near, far, has_mark, False)
                start(pump, far, near, has_mark, True)

    def start(work, *arguments):
        threading.Thread(target=work, args=arguments, daemon=True).start()

    taken = set()

    def listen():
        """A table's further nodes have the ports after its first, and none may be used twice."""
        while True:
            server = kept(socket.create_server(("127.0.0.1", 0)))
            first = server.getsockname()[1]
            if taken.isdisjoint(ports := range(first, first + 8)):
                taken.update(ports)
                return server

    def by_relay(setting):
        server = listen()
        start(relay, server, int(setting[1]))
        return f"port = {server.getsockname()[1]}"

    with contextlib.ExitStack() as sockets:
        kept = sockets.enter_context
        file = cluster.folder / "relayed.toml"
        file.write_text(re.sub(r"port = (\d+)", by_relay, cluster.file.read_text()))
        with subprocess.Popen([BINARY, *map(str, command), "--cluster", file]) as process:
            was_held = held.wait(60)
            process.kill()
        assert was_held
        yield
        released.set()
        assert answered.wait(60)


def test_a_creation_does_not_bring_a_dropped_view_back(cluster):
    create = ["views", "create", "created", "--symbols", "A,B,C"]
    with given_up(cluster, b"PUT /", *create):
        cluster.run(*create)
        cluster.run("views", "drop", "created")
    assert ask(cluster, "GET", "/v1/views/created")[0] == 404


def test_a_share_does_not_outlast_its_taking_back(cluster):
    put(cluster, "shared", ["A", "B", "C"])
    with given_up(cluster, b"PUT /", "views", "change", "shared", "--share", "everyone"):
        put(cluster, "shared", ["A", "B", "C"], shares=[])
    assert get(cluster, "/v1/views/shared")["shares"] == []


def test_a_drop_spares_a_view_that_was_asked_for_again(cluster):
    put(cluster, "kept", ["A", "B", "C"])
    with given_up(cluster, b"DELETE /", "views", "drop", "kept"):
        cluster.run("views", "create", "kept", "--symbols", "A,B,C")
    assert ask(cluster, "GET", "/v1/views/kept")[0] == 200


@pytest.mark.parametrize("symbol, earlier", [("FIRST", []), ("AGAIN", ["4:1"])])
def test_a_split_does_not_undo_its_correction(tmp_path, symbol, earlier):
    at = 1_700_000_030
    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        for ratio in earlier:
            cluster.run("split", symbol, ratio, "--at", at)
        with given_up(cluster, symbol.encode(), "split", symbol, "1:4", "--at", at,
                      passing=len(earlier)):
            cluster.run("split", symbol, "4:1", "--at", at)
        (tmp_path / "quotes.csv").write_text(f"time,symbol,price\n{at + 1},{symbol},25\n")
        cluster.run("feed", tmp_path / "quotes.csv")
        assert re.findall(r",(\d:\d)$", cluster.run("export", "quotes").stdout, re.M) == ["4:1"]
