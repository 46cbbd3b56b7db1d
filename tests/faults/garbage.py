"""Malformed input for every port of the rig's own cluster."""

import contextlib
import random
import socket

from faults import wire

STATUS, READ, REPLICA, PROPOSE, STRIPES, GRAPH, REPORT, CLOCK = 1, 3, 4, 5, 6, 7, 8, 9
TOKENS = {
    wire.PURPOSE_FEED: "feed_token",
    **dict.fromkeys([STATUS, READ, CLOCK], "view_token"),
    **dict.fromkeys([REPLICA, PROPOSE, STRIPES, GRAPH, REPORT], "node_token"),
}


def _frames(dice):
    return [
        dice.randbytes(5000),
        wire.frame(dice.randbytes(300)),
        wire.frame(b""),
        wire.frame(dice.randbytes(300))[:100],
        b"\xff\xff\xff\xff" + bytes(1000),
        wire.frame(bytes(9 << 20)),
        b"".join(wire.frame({kind: dice.randbytes(40)}) for kind in range(1, 10)),
        b"".join(wire.frame({kind: {part: b""}}) for kind in range(6, 10) for part in range(1, 8)),
    ]


def _requests(target, dice):
    head = "Host: {}\r\nAuthorization: {}\r\n".format(
        target.publishers[0][0], target.headers["Authorization"]
    )
    upgrade = (
        f"GET /v1/stream HTTP/1.1\r\n{head}Connection: Upgrade\r\nUpgrade: websocket\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    ).encode()
    paths = [
        "/%", "/%00%ff", "/v1/results/-1", "/v1/results/99999999999999999999999",
        "/v1/results?from=9223372036854775807&to=-9223372036854775808", "/v1/latest?view=%ff",
        "/v1/sizes?from=0", "/v1/results/1/groups/1?limit=-1", "/v1/stream?after=-5",
    ]
    return [
        dice.randbytes(5000),
        b"GET /v1/lat",
        b"GET /" + b"a" * (1 << 20),
        f"POST /v1/session HTTP/1.1\r\n{head}Content-Length: 99999999999\r\n\r\nxx".encode(),
        upgrade + dice.randbytes(500),
        upgrade + b"\x82\xff" + b"\x7f" * 8 + bytes(100),
        *(f"GET {path} HTTP/1.1\r\n{head}\r\n".encode() for path in paths),
    ]


def _send(address, tls, payload):
    """The node may answer, close or wait; whether it was harmed shows elsewhere."""
    connection = socket.create_connection(address, timeout=2)
    with tls.wrap_socket(connection, server_hostname=address[0]) if tls else connection as link:
        with contextlib.suppress(OSError):
            link.sendall(payload)
            link.settimeout(0.003)
            link.recv(1000)


def send_garbage(rig, _):
    target, dice = rig.target, random.Random(1)
    frames, requests = _frames(dice), _requests(target, dice)
    greetings = [b""] + [
        wire.hello(target, purpose, key, protocol=5 if purpose == REPLICA else 1)
        for purpose, key in TOKENS.items()
    ]
    framed = [greeting + frame for greeting in greetings for frame in frames]
    for port_key, payloads in ("port", framed), ("http_port", requests), ("metrics_port", requests):
        for address in target.addresses(port_key):
            for payload in frames[0], requests[1], b"\x16\x03\x01\xff\xff":
                _send(address, None, payload)
            for payload in payloads:
                _send(address, target.tls, payload)
