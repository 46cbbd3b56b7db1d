"""Clients keep to the forwarded ports of their own cluster file after a restore."""

import contextlib
import os
import re
import socket
import subprocess
import sys
import threading
import time

from support import comove
from support.nodes import NodeCluster
from support.python_client import install_python_client

PRODUCER = """
import sys, time
import comove
with comove.Feed(sys.argv[1], line="python") as feed:
    time.sleep(1)  # By now it has heard of the gateways.
    feed.send("BYPYTHON", 1, 1, time_ns=time.time_ns())
"""


@contextlib.contextmanager
def forwarded(cluster):
    """Yields a cluster file of forwarded ports, and all that callers have sent by each link."""
    sent = []

    def pump(source, sink, carried):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                carried += data
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve(server, port):
        with contextlib.suppress(OSError):
            while near := sockets.enter_context(server.accept()[0]):
                far = sockets.enter_context(socket.create_connection(("127.0.0.1", port)))
                sent.append(carried := bytearray())
                threading.Thread(target=pump, args=(near, far, carried), daemon=True).start()
                threading.Thread(target=pump, args=(far, near, bytearray()), daemon=True).start()

    with contextlib.ExitStack() as sockets:
        text = cluster.file.read_text()
        first = int(re.search(r"^port = (\d+)", text, re.MULTILINE)[1])
        for port in range(first, first + cluster.counts["gateway"]):
            server = sockets.enter_context(socket.create_server(("127.0.0.9", port)))
            threading.Thread(target=serve, args=(server, port), daemon=True).start()
        file = cluster.folder / "forwarded.toml"
        file.write_text(text.replace("127.0.0.1", "127.0.0.9", 1))
        yield file, sent


def test_producers_keep_to_forwarded_ports_after_a_restore(tmp_path):
    site = install_python_client(tmp_path / "client")
    quotes = tmp_path / "quotes.csv"
    with NodeCluster(tmp_path / "cluster") as cluster:
        cluster.restore()
        with forwarded(cluster) as (file, sent):
            quotes.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},BYFEED,10,10.01\n")
            comove("feed", quotes, "--cluster", file)
            environment = {**os.environ, "PYTHONPATH": site}
            subprocess.run([sys.executable, "-c", PRODUCER, file], env=environment, check=True)
        carried = {name for name in (b"BYFEED", b"BYPYTHON") for link in sent if name in link}
        assert carried == {b"BYFEED", b"BYPYTHON"}
        assert {"BYFEED", "BYPYTHON"} <= {row[1] for row in cluster.stored()}
