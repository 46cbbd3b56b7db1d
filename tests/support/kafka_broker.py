"""A stand-in for a Kafka broker with one topic of one partition.

Unlike librdkafka's mock it has transactions, compaction, truncation and SCRAM. It has no leader
epochs or topic ids, so a reader gets no help from those.
"""

import base64
import contextlib
import functools
import hashlib
import hmac
import json
import socketserver
import threading
import time
from collections.abc import Callable
from struct import pack, unpack, unpack_from

FETCH, OFFSETS, METADATA, HANDSHAKE, VERSIONS, CONFIGS, SIGN_IN = 1, 2, 3, 17, 18, 32, 36
NEWEST = {0: 3, FETCH: 4, OFFSETS: 2, METADATA: 1, HANDSHAKE: 1, VERSIONS: 0, CONFIGS: 0,
          SIGN_IN: 0}
IN_TRANSACTION, MARKER = 16, 48
PRODUCER = 7
PASSWORD = "made-up"


@functools.lru_cache(maxsize=1)
def _crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def _sized(data: bytes) -> bytes:
    number, size = len(data) << 1, b""
    while number > 127:
        number, size = number >> 7, size + bytes([number & 127 | 128])
    return size + bytes([number]) + data


def _text(text: str) -> bytes:
    return pack(">h", len(text)) + text.encode()


def _blob(data: bytes) -> bytes:
    return pack(">i", len(data)) + data


def _list(*items: bytes) -> bytes:
    return pack(">i", len(items)) + b"".join(items)


class Broker(socketserver.ThreadingTCPServer):
    """`policy` is the topic's cleanup.policy, or None if it may not be asked for."""

    daemon_threads = True

    def __init__(self, policy: str | None = "delete") -> None:
        super().__init__(("127.0.0.1", 0), _Link)
        self.url = f"kafka://127.0.0.1:{self.server_address[1]}/quotes"
        self.policy = policy
        self.lock = threading.RLock()
        self.batches: dict[int, bytes] = {}
        self.stamps_ms: dict[int, int] = {}
        self.aborted: list[tuple[int, int]] = []
        self.oldest = self.end = 0
        self.empty_fetches = 0
        """Since the last change."""
        self.on_fetch: Callable[[int], int | None] = lambda offset: None
        """Runs before each answer, and may give an error code for it."""
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def write(self, *messages: object, flags: int = 0, key: bytes = b"", stamp_ms: int = 0) -> None:
        """Each is a batch of its own."""
        with self.lock:
            for message in messages:
                value = message if isinstance(message, bytes) else json.dumps(message).encode()
                stamp = self.stamps_ms[self.end] = stamp_ms or time.time_ns() // 10**6
                producer = PRODUCER if flags else -1
                body = pack(">hiqqqhii", flags, 0, stamp, stamp, producer, 0, -1, 1)
                body += _sized(bytes(3) + _sized(key) + _sized(value) + b"\0")
                head = pack(">qiibI", self.end, len(body) + 9, 0, 2, _crc32c(body))
                self.batches[self.end] = head + body
                self.end += 1
            self.empty_fetches = 0

    def transact(self, *messages: object, commits: bool = True) -> None:
        with self.lock:
            if not commits:
                self.aborted.append((self.end, self.end + len(messages)))
            self.write(*messages, flags=IN_TRANSACTION)
            self.write(bytes(6), flags=MARKER, key=pack(">hh", 0, commits))

    def keep(self, oldest: int, end: int) -> None:
        """As retention and an unclean election do."""
        with self.lock:
            self.oldest, self.end = oldest, end
            self.batches = {at: it for at, it in self.batches.items() if oldest <= at < end}

    def answer(self, key: int, version: int, body: bytes) -> bytes:
        if key == VERSIONS:
            return pack(">h", 35 if version else 0) + _list(
                *(pack(">hhh", each, 0, newest) for each, newest in NEWEST.items()))
        if key == METADATA:
            broker = pack(">i", 1) + _text("127.0.0.1") + pack(">ih", self.server_address[1], -1)
            partitions = _list(pack(">hii4i", 0, 0, 1, 1, 1, 1, 1))
            topic = bytes(2) + _text("quotes") + b"\0" + partitions
            return _list(broker) + pack(">i", 1) + _list(topic)
        if key == CONFIGS:
            entry = _text("cleanup.policy") + _text(self.policy or "") + bytes(3)
            error = pack(">hhb", 0 if self.policy else 29, -1, 2)
            return bytes(4) + _list(error + _text("quotes") + _list(*[entry] * bool(self.policy)))
        if key == HANDSHAKE:
            return bytes(2) + _list(_text("SCRAM-SHA-512"))
        time.sleep(0.01 * (key == FETCH))
        error = self.on_fetch(unpack(">q", body[-12:-4])[0]) if key == FETCH else None
        with self.lock:
            found = self._fetch(body, error) if key == FETCH else self._find_offset(body)
        return bytes(4) + _list(_text("quotes") + _list(bytes(4) + found))

    def _find_offset(self, body: bytes) -> bytes:
        (stamp,) = unpack(">q", body[-8:])
        later = min((at for at in self.batches if self.stamps_ms[at] >= stamp), default=-1)
        return pack(">hqq", 0, -1, {-1: self.end, -2: self.oldest}.get(stamp, later))

    def _fetch(self, body: bytes, error: int | None) -> bytes:
        (offset,) = unpack(">q", body[-12:-4])
        if error or not self.oldest <= offset <= self.end:
            return pack(">hqqii", error or 1, -1, -1, 0, 0)
        self.empty_fetches += offset == self.end
        aborted = [pack(">qq", PRODUCER, first) for first, end in self.aborted if end >= offset]
        records = b"".join(batch for at, batch in self.batches.items() if at >= offset)
        return pack(">hqq", 0, self.end, self.end) + _list(*aborted) + _blob(records)


class _Link(socketserver.StreamRequestHandler):
    server: Broker
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            while len(size := self.rfile.read(4)) == 4:
                request = self.rfile.read(int.from_bytes(size, "big"))
                key, version, number, name_size = unpack_from(">hhih", request)
                body = request[10 + name_size:]
                answer = (self._sign_in(body[4:].decode()) if key == SIGN_IN
                          else self.server.answer(key, version, body))
                self.wfile.write(_blob(pack(">i", number) + answer))

    def _sign_in(self, text: str) -> bytes:
        """As RFC 5802 and Kafka 4 have it, the last nonce must be the very one that was sent."""
        def mac(key: bytes, data: str) -> bytes:
            return hmac.digest(key, data.encode(), "sha512")

        if text.startswith("n,"):
            self.nonce = text.split(",r=")[1] + "fromthebroker"
            first = f"r={self.nonce},s={base64.b64encode(b'salt').decode()},i=4096"
            self.talk = f"{text[3:]},{first},"
            return pack(">hh", 0, -1) + _blob(first.encode())
        head, proof = text.split(",p=")
        salted = hashlib.pbkdf2_hmac("sha512", PASSWORD.encode(), b"salt", 4096)
        own = mac(salted, "Client Key")
        signature = mac(hashlib.sha512(own).digest(), self.talk + head)
        right = bytes(a ^ b for a, b in zip(own, signature))
        if base64.b64decode(proof) != right or head.split(",r=")[1] != self.nonce:
            return pack(">h", 58) + _text("invalid credentials") + _blob(b"")
        verifier = base64.b64encode(mac(mac(salted, "Server Key"), self.talk + head))
        return pack(">hh", 0, -1) + _blob(b"v=" + verifier)
