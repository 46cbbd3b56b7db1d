"""Receives one view's results from whichever of two publishers is first."""

import asyncio
import json
import logging
import os
import random
import ssl
import time
from collections.abc import AsyncGenerator, Callable, Generator
from functools import partial
from typing import Literal, overload
from urllib.parse import urlencode

from websockets.exceptions import WebSocketException

from comove.cluster import Address, Cluster, as_cluster
from comove.error import Error
from comove.lean import LeanReader
from comove.loop import iterate
from comove.messages import Groups, GroupsFirstMessage, Heartbeat, Message, Stale, parse_message
from comove.rotation import Rotation
from comove.tracker import MAX_SILENCE_S, Incoming, Shown, Tracker
from comove.websocket import Declined, Socket, open_socket

LINKS = 2
"""A paused publisher looks like a quiet second, so only a second link can hide the pause."""
CHECK_PERIOD_S = 0.1
RETRY_PAUSE_S = 0.2
"""The real pause is up to twice this, so that a crowd does not come back in waves."""
MAX_DIAL_S = 24.0
"""Each dial that times out doubles the next one's time up to this, as handshakes may be queuing."""
PROBE_PERIOD_S = 5.0
STALE_PATIENCE_S = 2.0
"""How long a new connection stays with a publisher that is stale."""
MAX_MESSAGE_BYTES = 16 << 20

REMEDIES = {
    401: "this needs the cluster's view token",
    404: "there is no such view; /v1/cluster lists them",
    409: "it belongs to another cluster than the one in the cluster file",
}

ClusterLike = Cluster | str | os.PathLike[str]

log = logging.getLogger("comove")


@overload
def subscribe(
    cluster: ClusterLike, view: str = "", after: int | None = None, *,
    groups_first: Literal[False] = False,
) -> Generator[Message, None, None]:
    ...


@overload
def subscribe(
    cluster: ClusterLike, view: str = "", after: int | None = None, *, groups_first: bool
) -> Generator[GroupsFirstMessage, None, None]:
    ...


def subscribe(
    cluster: ClusterLike, view: str = "", after: int | None = None, *, groups_first: bool = False
) -> Generator[GroupsFirstMessage, None, None]:
    """Yields results and skips that cover each version once and in order, and Stale when they stop.

    It listens to two publishers, replaces one that fails and never gives up, but raises Error if
    all refuse it. `view` defaults to the one that is the cluster's first at the start, and never
    changes. `after` resumes after that version. Inside a running event loop, such as a notebook's,
    use `subscribe_async`.

    With `groups_first` it yields Groups in place of each Result, as soon as they are known, and a
    Graph for each of them later.
    """
    return iterate(subscribe_async(cluster, view, after, groups_first=groups_first))


@overload
def subscribe_async(
    cluster: ClusterLike, view: str = "", after: int | None = None, *,
    groups_first: Literal[False] = False,
) -> AsyncGenerator[Message, None]:
    ...


@overload
def subscribe_async(
    cluster: ClusterLike, view: str = "", after: int | None = None, *, groups_first: bool
) -> AsyncGenerator[GroupsFirstMessage, None]:
    ...


async def subscribe_async(
    cluster: ClusterLike, view: str = "", after: int | None = None, *, groups_first: bool = False
) -> AsyncGenerator[GroupsFirstMessage, None]:
    """As `subscribe`, for `async for`."""
    cluster = as_cluster(cluster)
    reader = _Reader(cluster, view, after, groups_first)
    links = [asyncio.create_task(reader.run(n)) for n in range(min(LINKS, len(cluster.publishers)))]
    try:
        while not (ended := [link for link in links if link.done()]):
            for message in await reader.receive():
                yield message
        ended[0].result()
    finally:
        # A socket that is being closed may swallow a cancellation.
        while running := [link for link in links if link.cancel()]:
            await asyncio.wait(running, timeout=CHECK_PERIOD_S)
        await asyncio.gather(*links, return_exceptions=True)


async def _hear(socket: Socket) -> str | bytes:
    """The event loop stands still during the caller's turn, and that is no silence of the
    publisher's. So silence is counted in short waits, of which a turn can use up only one."""
    receiving = asyncio.ensure_future(socket.recv())
    try:
        for _ in range(round(MAX_SILENCE_S / CHECK_PERIOD_S)):
            await asyncio.wait([receiving], timeout=CHECK_PERIOD_S)
            if receiving.done():
                return receiving.result()
        raise TimeoutError
    finally:
        if not receiving.cancel() and not receiving.cancelled():
            receiving.exception()  # Or asyncio would log it, if we were cancelled meanwhile.


class _Reader:
    """Each run() queues what one publisher sends, and receive() judges it only when the caller asks
    for it, so that the caller's own delay counts towards a result's age."""

    def __init__(self, cluster: Cluster, view: str, after: int | None, groups_first: bool) -> None:
        if not cluster.publishers:
            raise Error("the cluster has no publisher")
        self._cluster = cluster
        self._groups_first = groups_first
        self._dial_s = MAX_SILENCE_S
        self._tls = cluster.tls()
        self._tracker = Tracker(cluster.step_s, time.monotonic(), after, view)
        self._rotation = Rotation(cluster)
        self._serving: set[int] = set()
        self._refusers: set[Address] = set()
        # While this is full the socket backs up, and the publisher skips versions and says so.
        self._news: asyncio.Queue[Callable[[], Shown | None]] = asyncio.Queue(maxsize=1)

    async def receive(self) -> Shown:
        try:
            async with asyncio.timeout(CHECK_PERIOD_S):
                tell_tracker = await self._news.get()
        except TimeoutError:
            return self._tracker.check(time.monotonic())
        # Links that fail again and again can keep the queue from ever being idle.
        return tell_tracker() or ([] if self._serving else self._tracker.check(time.monotonic()))

    async def run(self, link: int) -> None:
        """Keeps one link, to a publisher that no other link has."""
        while True:
            publisher = self._rotation.take(link)
            await self._news.put(partial(self._tracker.dialing, link, time.monotonic()))
            trouble = await self._visit(link, publisher)
            log.info("leaving publisher %s: %s", publisher, trouble)
            if self._refusers.issuperset(self._cluster.publishers):
                raise Error(trouble)
            self._rotation.give_back(link)
            await self._news.put(partial(self._tracker.closed, link))
            await asyncio.sleep(RETRY_PAUSE_S * random.uniform(1, 2))

    def _url(self, link: int, publisher: Address) -> str:
        query = {"cluster": self._cluster.id, "lean": "true"}
        if link > 0:
            query["spare"] = "true"
        query["settings"] = "true"
        if self._tracker.view:
            query["view"] = self._tracker.view
        if self._tracker.covered is not None:
            query["after"] = str(self._tracker.covered)
        if self._groups_first:
            query["groups_first"] = "true"
        if self._tracker.graphs_covered is not None:
            query["graphs_after"] = str(self._tracker.graphs_covered)
        return f"{'wss' if self._tls else 'ws'}://{publisher}/v1/stream?{urlencode(query)}"

    async def _visit(self, link: int, publisher: Address) -> str:
        """Follows a publisher for as long as it serves, and returns why it no longer does."""
        headers = {"Authorization": f"Bearer {self._cluster.view_token}"} if self._tls else {}
        try:
            async with open_socket(
                self._url(link, publisher),
                self._tls,
                headers,
                compression=None,
                open_timeout=self._dial_s,
                close_timeout=CHECK_PERIOD_S,
                ping_interval=None,
                max_size=MAX_MESSAGE_BYTES,
                max_queue=1,
            ) as socket:
                self._refusers.discard(publisher)
                self._serving.add(link)
                self._rotation.note_success(link)
                self._dial_s = MAX_SILENCE_S
                return await self._follow(link, socket)
        except Declined as error:
            refused = 400 <= error.status < 500
            trouble = REMEDIES.get(error.status, str(error))
        except (OSError, WebSocketException, ValueError, LookupError, TypeError) as error:
            refused = isinstance(error, ssl.SSLCertVerificationError)
            trouble = str(error) or "no answer"
            if isinstance(error, TimeoutError) and link not in self._serving:
                self._dial_s = min(2 * self._dial_s, MAX_DIAL_S)
        finally:
            self._serving.discard(link)
        if refused:
            self._refusers.add(publisher)
        else:
            self._refusers.discard(publisher)
        return f"{publisher}: {trouble}"

    async def _follow(self, link: int, socket: Socket) -> str:
        """Returns why another publisher is worth trying."""
        has_spare = len(self._cluster.publishers) > LINKS
        patient_until = time.monotonic() + STALE_PATIENCE_S
        asked = -PROBE_PERIOD_S
        probing = False
        stale = ""
        lean = LeanReader()
        while not (stale and has_spare and time.monotonic() >= patient_until):
            if not probing and time.monotonic() >= asked + PROBE_PERIOD_S:
                asked, probing = time.monotonic(), True
                await socket.send("time")
                await self._news.put(partial(self._tracker.probing, link, asked))
            message = parse_message(lean.read(json.loads(await _hear(socket))))
            if not self._tracker.admits(message):
                return "another view is its first"
            match message:
                case Groups():
                    stale = ""
                case Stale():
                    stale = message.reason or "stale"
                case Heartbeat() if message.time_ms is not None:
                    probing = False
            await self._news.put(partial(self._deliver, link, message))
        return stale

    def _deliver(self, link: int, message: Incoming) -> Shown:
        shown = self._tracker.receive(link, message, time.monotonic())
        # The link may close next, and the publisher's reason would go with it.
        return self._tracker.check(time.monotonic()) if isinstance(message, Stale) else shown
