"""A gateway greets a node before the hundreds of readers that wait for its TLS."""

import contextlib
import socket
import ssl
import struct

from operations.test_procedures import await_gateways
from support.cluster import frozen
from support.planned import PlannedCluster

READERS = 300
SO_TIMESTAMPNS = 35


def client_hello(*protocols):
    output = ssl.MemoryBIO()
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.set_alpn_protocols(protocols)
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), output, server_hostname="gateway").do_handshake()
    return output.read()


def answered_at(caller):
    """By the kernel's stamp, so that it does not matter when this process gets to look."""
    data, stamps, *_ = caller.recvmsg(1, 64)
    return struct.unpack("ll", stamps[0][2]) if data else None


def test_a_crowd_of_readers_does_not_keep_a_node_waiting(tmp_path):
    with PlannedCluster(tmp_path) as cluster, contextlib.ExitStack() as callers:
        await_gateways(cluster)
        gateway, readers_hello = cluster.nodes("gateway")[0], client_hello()

        def call(hello):
            caller = socket.create_connection((gateway["host"], gateway["port"]), timeout=60)
            callers.enter_context(caller).setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            caller.sendall(hello)
            return caller

        # In turn or newest first, half of the readers would go before the node.
        with frozen([gateway]):
            readers = [call(readers_hello) for _ in range(READERS // 2)]
            node = call(client_hello("comove-node"))
            readers += [call(readers_hello) for _ in range(READERS // 2)]
        greeted = answered_at(node)
        assert greeted
        earlier = [at for at in map(answered_at, readers) if at and at < greeted]
        assert len(earlier) < READERS // 3
        await_gateways(cluster)
