"""Receives one view's results from whichever of two publishers is first."""

import asyncio
import json
import logging
import os
import random
import ssl
import time
from collections import deque
from collections.abc import AsyncGenerator, Generator
from urllib.parse import urlencode

from websockets.exceptions import InvalidStatusCode, WebSocketException
from websockets.legacy.client import WebSocketClientProtocol, connect

from comove.cluster import Address, Cluster, as_cluster
from comove.error import Error
from comove.messages import Message, Result, Skipped, parse_result
from comove.tracker import MAX_SILENCE_S, Tracker

LINKS = 2
"""A paused publisher looks like a quiet second, so only a second link can hide the pause."""
CHECK_PERIOD_S = 0.1
RETRY_PAUSE_S = 0.2
PROBE_PERIOD_S = 5.0
STALE_PATIENCE_S = 2.0
"""How long a new connection stays with a publisher that is stale."""
MAX_MESSAGE_BYTES = 16 << 20

REMEDIES = {
    401: "this needs the cluster's view token",
    404: "there is no such view; /v1/cluster lists them",
}

log = logging.getLogger("comove")


def subscribe(
    cluster: Cluster | str | os.PathLike[str], view: str = "", after: int | None = None
) -> Generator[Message, None, None]:
    """Yields results and skips that cover each version once and in order, and Stale when they stop.

    It listens to two publishers, replaces one that fails and never gives up, but raises Error if
    all refuse it. `view` defaults to the cluster's first; `after` resumes after that version.
    Inside a running event loop, such as a notebook's, use `subscribe_async`.
    """
    messages = subscribe_async(cluster, view, after)

    async def receive() -> Message:
        return await anext(messages)

    with asyncio.Runner() as runner:
        while True:
            yield runner.run(receive())


async def subscribe_async(
    cluster: Cluster | str | os.PathLike[str], view: str = "", after: int | None = None
) -> AsyncGenerator[Message, None]:
    """As `subscribe`, for `async for`."""
    cluster = as_cluster(cluster)
    reader = _Reader(cluster, view, after)
    links = [asyncio.create_task(reader.run()) for _ in cluster.publishers[:LINKS]]
    try:
        while not (ended := [link for link in links if link.done()]):
            for message in await reader.receive():
                yield message
        ended[0].result()
    finally:
        for link in links:
            link.cancel()
        await asyncio.gather(*links, return_exceptions=True)


class _Reader:
    """Each run() queues what one publisher sends, and receive() judges it only when the caller asks
    for it, so that the caller's own delay counts towards a result's age."""

    def __init__(self, cluster: Cluster, view: str, after: int | None) -> None:
        if not cluster.publishers:
            raise Error("the cluster has no publisher")
        self._cluster = cluster
        self._view = view
        self._tls = cluster.tls()
        self._tracker = Tracker(cluster.step_s, time.monotonic(), after)
        self._spares = deque(random.sample(cluster.publishers, len(cluster.publishers)))
        self._serving: set[Address] = set()
        self._refusers: set[Address] = set()
        # While this is full the socket backs up, and the publisher skips versions and says so.
        self._arrivals: asyncio.Queue[tuple[Result | Skipped, float]] = asyncio.Queue(maxsize=1)

    async def receive(self) -> list[Message]:
        try:
            async with asyncio.timeout(CHECK_PERIOD_S):
                message, dialed = await self._arrivals.get()
        except TimeoutError:
            return self._tracker.check(time.monotonic())
        if isinstance(message, Skipped):
            return self._tracker.take_skip(message)
        return self._tracker.take_result(message, dialed, time.monotonic())

    async def run(self) -> None:
        """Keeps one link, to a publisher that no other link has."""
        while True:
            publisher = self._spares.popleft()
            trouble = await self._visit(publisher)
            log.info("leaving publisher %s: %s", publisher, trouble)
            if self._refusers.issuperset(self._cluster.publishers):
                raise Error(trouble)
            if not self._serving:
                self._tracker.trouble = trouble
            self._spares.append(publisher)
            await asyncio.sleep(RETRY_PAUSE_S)

    async def _visit(self, publisher: Address) -> str:
        """Follows a publisher for as long as it serves, and returns why it no longer does."""
        query = {"view": self._view}
        if self._tracker.covered is not None:
            query["after"] = str(self._tracker.covered)
        url = f"{'wss' if self._tls else 'ws'}://{publisher}/v1/stream?{urlencode(query)}"
        headers = {"Authorization": f"Bearer {self._cluster.view_token}"} if self._tls else {}
        dialed = time.monotonic()
        try:
            async with connect(
                url,
                ssl=self._tls,
                extra_headers=headers,
                compression=None,
                open_timeout=MAX_SILENCE_S,
                close_timeout=CHECK_PERIOD_S,
                ping_interval=None,
                max_size=MAX_MESSAGE_BYTES,
                max_queue=1,
            ) as socket:
                self._refusers.discard(publisher)
                self._serving.add(publisher)
                return await self._follow(socket, dialed)
        except InvalidStatusCode as error:
            refused = 400 <= error.status_code < 500
            trouble = REMEDIES.get(error.status_code, str(error))
        except (OSError, WebSocketException, ValueError, LookupError, TypeError) as error:
            refused = isinstance(error, ssl.SSLCertVerificationError)
            trouble = str(error) or "no answer"
        finally:
            self._serving.discard(publisher)
        if refused:
            self._refusers.add(publisher)
        else:
            self._refusers.discard(publisher)
        return f"{publisher}: {trouble}"

    async def _follow(self, socket: WebSocketClientProtocol, dialed: float) -> str:
        """Returns the publisher's reason, once it is stale and another is worth trying."""
        asked = -PROBE_PERIOD_S
        probing = False
        stale = ""
        while not stale or time.monotonic() < dialed + STALE_PATIENCE_S:
            if not probing and time.monotonic() >= asked + PROBE_PERIOD_S:
                asked, probing = time.monotonic(), True
                await socket.send("time")
            async with asyncio.timeout(MAX_SILENCE_S):
                document = json.loads(await socket.recv())
            match document["type"]:
                case "result":
                    stale = ""
                    await self._arrivals.put((parse_result(document), dialed))
                case "skipped":
                    skip = Skipped(document["from"], document["to"], document["reason"])
                    await self._arrivals.put((skip, dialed))
                case "stale":
                    stale = self._tracker.trouble = document["reason"] or "stale"
                case "heartbeat" if probing and "time_ms" in document:
                    probing = False
                    self._tracker.learn_time(document["time_ms"] / 1000, asked)
            if not stale:
                self._tracker.heard(time.monotonic())
        return stale
