"""The recorder's own screens, whose times the checker takes for those of the publishers."""

import asyncio
import contextlib
import ctypes
import time
from types import SimpleNamespace

import pytest
import websockets

from faults.screen_process import ScreenProcess
from support.cluster import frozen

STALL_S = 2


@contextlib.asynccontextmanager
async def watched(folder, serve):
    """Yields a screen on a publisher that runs `serve`, and the messages that it has noted."""
    def note(kind, **fields):
        if kind == "message":
            notes.append(fields)

    notes, target = [], SimpleNamespace(file=folder / "cluster.toml")
    target.file.write_text('id = "c"\nviews = []\nnodes = []\n')
    async with websockets.serve(serve, "127.0.0.1", 0, close_timeout=0.1) as server:
        screen = ScreenProcess(target, "s", "v", [server.sockets[0].getsockname()], note, lean=True)
        with contextlib.closing(screen):
            yield screen, notes


async def until(holds):
    async with asyncio.timeout(60):
        while not holds():
            await asyncio.sleep(0.01)


def test_a_stall_of_the_recorder_does_not_delay_a_screens_times(tmp_path):
    async def send_and_stall(socket):
        sent.append(time.time())
        await socket.send('{"type":"heartbeat"}')
        ctypes.PyDLL(None).sleep(STALL_S)  # It keeps the interpreter's lock.
        await socket.wait_closed()

    async def check():
        async with watched(tmp_path, send_and_stall) as (_, notes):
            await until(lambda: notes)
            assert sent[0] <= notes[0]["at"] < sent[0] + STALL_S

    sent = []
    asyncio.run(check())


def test_a_screen_notes_that_it_stood_still(tmp_path):
    async def beat(socket):
        with contextlib.suppress(websockets.ConnectionClosed):
            while True:
                await socket.send('{"type":"heartbeat"}')
                await asyncio.sleep(0.01)

    async def check():
        async with watched(tmp_path, beat) as (screen, notes):
            await until(lambda: notes)
            async with asyncio.timeout(60):
                # It drops its connection unread if the stall happens to outlast its patience.
                while all(note["unread_ms"] < 400 for note in notes):
                    with frozen([{"pid": screen._process.pid}]):
                        await asyncio.sleep(0.5)
                    await asyncio.sleep(0.5)

    asyncio.run(check())


def test_a_finished_screen_adds_nothing_to_the_record(tmp_path):
    async def beat(socket):
        with contextlib.suppress(websockets.ConnectionClosed):
            while True:
                await socket.send('{"type":"heartbeat"}')
                await asyncio.sleep(0.002)

    async def check():
        async with watched(tmp_path, beat) as (screen, notes):
            await until(lambda: notes)
            screen.finish()
            notes.clear()
            await asyncio.sleep(0.2)
            assert not notes

    asyncio.run(check())


def test_a_screen_that_cannot_follow_its_stream_fails_the_recording(tmp_path):
    async def send_another_base(socket):
        await socket.send('{"type":"result","version":1,"groups":[]}')
        await socket.send('{"type":"result","version":3,"base":2,"groups":[]}')
        await socket.wait_closed()

    async def check():
        async with watched(tmp_path, send_another_base) as (screen, _):
            await until(lambda: not screen._process.is_alive())
            with pytest.raises(AssertionError, match="has failed"):
                screen.finish()

    asyncio.run(check())
