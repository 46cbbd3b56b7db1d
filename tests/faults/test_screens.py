"""The recorder's own screens, which must not add to a record that is finished."""

import asyncio
import contextlib
from types import SimpleNamespace

import websockets

from faults.screens import Screen

# More turns of the event loop than a handshake takes.
TURNS = 60


async def _beat(socket):
    with contextlib.suppress(websockets.ConnectionClosed):
        while True:
            await socket.send('{"type":"heartbeat"}')
            await asyncio.sleep(0.002)


async def _notes_after_cancelling(address, turns):
    notes, target = [], SimpleNamespace(tls=None, headers={})
    screen = Screen(target, "s", "v", [address], lambda kind, **_: notes.append(kind), stay_s=0.1)
    task = asyncio.create_task(screen.run())
    for _ in range(turns):
        await asyncio.sleep(0)
    task.cancel()
    notes.clear()
    await asyncio.wait([task])
    return notes


def test_a_screen_that_is_cancelled_at_any_point_of_its_handshake_notes_no_message():
    async def check():
        async with websockets.serve(_beat, "127.0.0.1", 0, close_timeout=0.1) as server:
            for turns in range(TURNS):
                address = server.sockets[0].getsockname()
                assert "message" not in await _notes_after_cancelling(address, turns), turns

    asyncio.run(check())
