"""A gateway greets a node before the hundreds of readers that wait for its TLS."""

import contextlib
import json
import resource
import socket
import ssl
import struct
import time
from pathlib import Path

import pytest

from operations.test_procedures import await_gateways
from support.cluster import frozen, wait_for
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


def test_thousands_of_callers_push_out_no_node_that_is_yet_to_say_hello(tmp_path: Path) -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with PlannedCluster(tmp_path) as cluster, contextlib.ExitStack() as callers:
        await_gateways(cluster)
        gateway = cluster.nodes("gateway")[0]

        def call() -> socket.socket:
            address = gateway["host"], gateway["port"]
            return callers.enter_context(socket.create_connection(address, timeout=60))

        with frozen([gateway]):
            node = call()
            readers = [call() for _ in range(3000)]
            readers[-1].sendall(client_hello())
        assert readers[-1].recv(1)
        tls = ssl.create_default_context(cafile=next(tmp_path.rglob("authority.pem")))
        tls.set_alpn_protocols(["comove-node"])
        secured = callers.enter_context(tls.wrap_socket(node, server_hostname=gateway["host"]))
        secured.sendall(bytes(4))  # An empty message, which only a node that listens refuses.
        assert b"must be a Hello" in secured.recv(1024)
        await_gateways(cluster)


def running_and_waiting_ns(pid: int) -> tuple[int, int]:
    """How long its threads have run, and how long they have waited for a core."""
    rows = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(row[0]) for row in rows), sum(int(row[1]) for row in rows)


def test_a_crowd_of_readers_does_not_silence_a_gateway(tmp_path: Path) -> None:
    with PlannedCluster(tmp_path) as cluster, contextlib.ExitStack() as readers:
        await_gateways(cluster)
        gateway, hello = cluster.nodes("gateway")[0], client_hello()
        with frozen([gateway]):
            for _ in range(READERS):
                reader = socket.create_connection((gateway["host"], gateway["port"]))
                readers.enter_context(reader).sendall(hello)

        def is_ready() -> bool:
            ran, waited = running_and_waiting_ns(gateway["pid"])
            status = cluster.spawn("status", "--json")
            while status.poll() is None:  # The gateway gets a twentieth of a core.
                with frozen([gateway]):
                    time.sleep(0.095)
                time.sleep(0.005)
            state = json.loads(status.stdout.readline())["state"]
            now_ran, now_waited = running_and_waiting_ns(gateway["pid"])
            if state == "silent" and now_waited - waited > now_ran - ran:
                pytest.skip("the machine gave the gateway under half of its twentieth")
            assert state != "silent"
            return state == "ready"

        # If it led, it may be caught between two leaders.
        wait_for(is_ready)
