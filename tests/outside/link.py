"""The feed protocol's frames and the screen's WebSocket, from the manual alone."""

import asyncio
import base64
import os
import ssl
import struct
import tomllib
from pathlib import Path


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    out.append(number)
    return bytes(out)


def signed(number):
    return varint((number << 1 ^ number >> 63) & (2**64 - 1))


def field(tag, value):
    if isinstance(value, int):
        return varint(tag << 3) + varint(value)
    value = value.encode() if isinstance(value, str) else value
    return varint(tag << 3 | 2) + varint(len(value)) + value


def parse(data):
    """Each field's values, by its tag."""
    fields, at = {}, 0

    def take():
        nonlocal at
        number = shift = 0
        while True:
            number |= (data[at] & 127) << shift
            at, shift = at + 1, shift + 7
            if data[at - 1] < 128:
                return number

    while at < len(data):
        key = take()
        if key & 7 == 0:
            value = take()
        else:
            size = {1: 8, 5: 4}.get(key & 7) or take()
            value, at = data[at:at + size], at + size
        fields.setdefault(key >> 3, []).append(value)
    return fields


def one(fields, tag, default=0):
    return fields.get(tag, [default])[-1]


def frame(message):
    return struct.pack("<I", len(message)) + message


class Cluster:
    def __init__(self, path):
        self.path = Path(path)
        self.file = tomllib.loads(self.path.read_text())
        self.tls, self.feed_token, self.view_token = None, "", ""
        if secrets := self.file.get("credentials"):
            folder = self.path.parent
            self.tls = ssl.create_default_context(cafile=folder / secrets["authority"])
            self.tls.check_hostname = False
            self.feed_token = (folder / secrets["feed_token"]).read_text().strip()
            self.view_token = (folder / secrets["view_token"]).read_text().strip()

    def addresses(self, role, site=None, port="port"):
        return [(host, table[port] + i) for table in self.file["nodes"]
                if table["role"] == role and table.get("site") == site
                for host in table["hosts"] for i in range(table.get("per_host", 1))]

    def sites(self):
        return [site["name"] for site in self.file.get("sites", [])]

    def site_of(self, line):
        return next((site for site in self.sites() if line.startswith(site + "-")), None)

    async def dial(self, address):
        async with asyncio.timeout(2):
            return await asyncio.open_connection(*address, ssl=self.tls)

    async def stream(self, address, query):
        """Yields a publisher's messages, until it fails or falls silent."""
        reader, writer = await self.dial(address)
        try:
            writer.write((f"GET /v1/stream?{query} HTTP/1.1\r\nHost: {address[0]}:{address[1]}\r\n"
                          "Upgrade: websocket\r\nConnection: Upgrade\r\n"
                          "Sec-WebSocket-Version: 13\r\n"
                          f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
                          f"Authorization: Bearer {self.view_token}\r\n\r\n").encode())
            if b" 101 " not in await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 3):
                return
            while True:
                kind, size = await asyncio.wait_for(reader.readexactly(2), 3)
                if size > 125:
                    size = int.from_bytes(await reader.readexactly(2 if size == 126 else 8))
                payload = await asyncio.wait_for(reader.readexactly(size), 3)
                if kind & 15 == 1:
                    yield payload
        finally:
            writer.transport.abort()
