"""A connection to a node: each frame is a 4-byte little-endian length and one message."""

import asyncio
import ssl

from comove.cluster import Address
from comove.message_pb2 import Message

HEADER_BYTES = 4
MAX_FRAME_BYTES = 4 << 20
MAX_BACKLOG_BYTES = 1 << 20
MAX_SILENCE_S = 1.5
"""A node sends something every 200 ms."""


class Link:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    @staticmethod
    async def dial(address: Address, tls: ssl.SSLContext | None) -> "Link":
        async with asyncio.timeout(MAX_SILENCE_S):
            return Link(*await asyncio.open_connection(address.host, address.port, ssl=tls))

    def send(self, message: Message) -> None:
        """Never waits, so the caller watches is_backed_up(). A broken link shows in receive()."""
        if not self._writer.is_closing():
            body = message.SerializeToString()
            self._writer.write(len(body).to_bytes(HEADER_BYTES, "little") + body)

    def is_backed_up(self) -> bool:
        closing = self._writer.is_closing()
        return closing or self._writer.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES

    async def receive(self) -> Message:
        async with asyncio.timeout(MAX_SILENCE_S):
            size = int.from_bytes(await self._reader.readexactly(HEADER_BYTES), "little")
            if size > MAX_FRAME_BYTES:
                raise ConnectionError("this is not a comove node's port")
            message: Message = Message.FromString(await self._reader.readexactly(size))
            return message

    def close(self) -> None:
        self._writer.transport.abort()
