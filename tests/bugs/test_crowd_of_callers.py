"""A gateway greets callers on its loop, and cannot tell a reader from a peer until it has."""

import contextlib
import json
import socket
import ssl
import time

from operations.test_procedures import await_gateways
from support.bugs import known_bug, promised
from support.cluster import frozen
from support.planned import PlannedCluster

READERS = 300


def client_hello() -> bytes:
    output = ssl.MemoryBIO()
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), output, server_hostname="gateway").do_handshake()
    return output.read()


@known_bug("of readers that call at once", always=False)
def test_a_crowd_of_readers_does_not_silence_a_gateway(tmp_path):
    with PlannedCluster(tmp_path) as cluster, contextlib.ExitStack() as readers:
        await_gateways(cluster)
        gateway, hello = cluster.nodes("gateway")[0], client_hello()
        with frozen([gateway]):
            for _ in range(READERS):
                reader = socket.create_connection((gateway["host"], gateway["port"]))
                readers.enter_context(reader).sendall(hello)
        status = cluster.spawn("status", "--json")
        while status.poll() is None:  # The gateway gets a twentieth of a core.
            with frozen([gateway]):
                time.sleep(0.095)
            time.sleep(0.005)
        with promised():
            assert json.loads(status.stdout.readline())["state"] == "ready"
