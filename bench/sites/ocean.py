"""A distance between two groups of processes on one machine: TCP relays that hold bytes back.

They end each connection themselves, so they do not show how TCP's window grows over a long way.
"""

import asyncio
import contextlib
import time

READ_BYTES = 1 << 20
PIECES_IN_FLIGHT = 64


class Ocean:
    """Nothing crosses during `outage`, a span of Unix time, and connections are then lost."""

    def __init__(self, one_way_s: float, outage: tuple[float, float] = (0, 0)) -> None:
        self._one_way_s, self._outage = one_way_s, outage

    async def bridge(self, near: str, far: str, port: int) -> asyncio.Server:
        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                far_reader, far_writer = await asyncio.open_connection(far, port)
                with contextlib.closing(far_writer):
                    await asyncio.gather(self._carry(reader, far_writer),
                                         self._carry(far_reader, writer))

        return await asyncio.start_server(join, near, port, limit=READ_BYTES)

    async def _carry(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        pieces: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(PIECES_IN_FLIGHT)

        async def take() -> None:
            with contextlib.suppress(OSError):
                while piece := await source.read(READ_BYTES):
                    await pieces.put((time.time() + self._one_way_s, piece))
            await pieces.put((0, b""))

        taking = asyncio.create_task(take())
        try:
            while True:
                due, piece = await pieces.get()
                await asyncio.sleep(due - time.time())
                if self._outage[0] <= time.time() < self._outage[1]:
                    await asyncio.sleep(self._outage[1] - time.time())
                    return
                if not piece:
                    return
                sink.write(piece)
                await sink.drain()
        finally:
            taking.cancel()
            sink.close()
