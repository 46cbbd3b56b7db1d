"""Runs a bare screen in a process of its own, so that its times are those of its socket.

Screens that shared an event loop would read only after each other's handshakes.
"""

import asyncio
import multiprocessing
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from faults.screens import Screen
from faults.target import Target

# A screen of a new view must be there for the view's first result, so it has no time for imports.
CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload(["faults.recorder"])
TICK_S = 0.02
# What reaches the socket is noted within so many ticks, each of which takes two turns of the loop.
TICKS_TO_READ = 4


class ScreenProcess:
    """Takes the arguments of `Screen`."""

    def __init__(self, target, name, view, publishers, note, **options):
        self._name = name
        self._pipe, far_end = CONTEXT.Pipe()
        arguments = far_end, target.file, name, view, publishers, options
        self._process = CONTEXT.Process(target=_run, args=arguments, daemon=True)
        with far_end:
            self._process.start()
        self._thread = ThreadPoolExecutor(1)
        self._relay = self._thread.submit(self._pass_on, note)

    def _pass_on(self, note):
        while True:
            try:
                kind, fields = self._pipe.recv()
            except (EOFError, OSError):  # A screen can be killed in the middle of a note.
                return
            note(kind, **fields)

    def set_deaf(self, deaf):
        self._pipe.send(deaf)

    def finish(self):
        """Fails if the screen has ended by itself, or a note could not be taken."""
        assert self._process.is_alive(), f"the screen {self._name} has failed"
        self.close()
        self._relay.result()

    def close(self):
        """Nothing is noted once this returns."""
        self._process.kill()
        self._process.join()
        self._thread.shutdown()
        self._pipe.close()


def _run(pipe, file, name, view, publishers, options):
    def note(kind, **fields):
        at = time.time()
        pipe.send((kind, {"at": at, "unread_ms": round(1000 * (at - ticks[0])), **fields}))

    async def tick():
        while True:
            ticks.append(time.time())
            await asyncio.sleep(TICK_S)

    ticks = deque([time.time()], TICKS_TO_READ)
    screen = Screen(Target(file), name, view, publishers, note, **options)

    def obey():
        screen.deaf = pipe.recv()

    async def run():
        asyncio.get_running_loop().add_reader(pipe, obey)
        ticking = asyncio.create_task(tick())
        await screen.run()
        ticking.cancel()

    asyncio.run(run())
