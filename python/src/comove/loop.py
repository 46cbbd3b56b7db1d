"""The event loop of a feed or a subscriber."""

import asyncio
import contextlib
import queue
import socket
import sys
import threading
from collections.abc import AsyncGenerator, Generator
from typing import Any, TypeVar

from comove.error import Error

Item = TypeVar("Item")

POLL_S = 0.05


class Loop(asyncio.SelectorEventLoop):
    async def getaddrinfo(self, host: Any, port: Any, **options: Any) -> Any:
        """Executors take no work once the main thread has returned, though others may run on."""
        try:
            return await super().getaddrinfo(host, port, **options)
        except RuntimeError:
            return socket.getaddrinfo(host, port, **options)


def iterate(items: AsyncGenerator[Item, None]) -> Generator[Item, None, None]:
    """Runs an endless generator on a thread of its own, and only while the caller waits for it.

    On the caller's thread, a signal handler could raise in any of the loop's callbacks, which
    would lose the exception or break the loop.
    """
    wants: queue.SimpleQueue[bool] = queue.SimpleQueue()
    answers: queue.SimpleQueue[asyncio.Future[Item]] = queue.SimpleQueue()

    async def serve() -> None:
        async with contextlib.aclosing(items):
            while wants.get():
                coming = asyncio.ensure_future(anext(items))
                while not coming.done():
                    await asyncio.wait([coming], timeout=POLL_S)
                    if not wants.empty():
                        coming.cancel()
                        await asyncio.gather(coming, return_exceptions=True)
                answers.put(coming)

    def run() -> None:
        with asyncio.Runner(loop_factory=Loop) as runner:
            runner.run(serve())

    def receive() -> Item:
        # A signal that comes just before a wait does not end it.
        while thread.is_alive():
            with contextlib.suppress(queue.Empty):
                return answers.get(timeout=POLL_S).result()
        raise Error("the subscriber's thread has gone: after a fork, subscribe again")

    thread = threading.Thread(target=run, name="comove subscriber", daemon=True)
    try:
        thread.start()
        while True:
            wants.put(True)
            yield receive()
    finally:
        wants.put(False)
        # The collector may end this on any thread, or once threads no longer run.
        may_wait = thread is not threading.current_thread() and not sys.is_finalizing()
        if may_wait and thread.is_alive():
            thread.join()
