"""Receives views' results from whichever of two publishers is first."""

import asyncio
import contextlib
import json
import logging
import os
import random
import ssl
from collections.abc import AsyncGenerator, Callable, Generator, Iterable, Mapping
from functools import partial
from typing import Literal, overload
from urllib.parse import quote, urlencode

from websockets.exceptions import WebSocketException

from comove.clock import wary_now as _now
from comove.cluster import Address, Cluster, as_cluster
from comove.error import Error, Refused
from comove.lean import LeanReader
from comove.loop import iterate
from comove.messages import Groups, GroupsFirstMessage, Heartbeat, Message, Stale, parse_message
from comove.publishers import Publishers
from comove.rotation import Rotation
from comove.tracker import MAX_SILENCE_S, Incoming, Service, Tracker, aged, should_move
from comove.websocket import Declined, Socket, open_socket

LINKS = 2
"""A paused publisher looks like a quiet second, so only a second link can hide the pause."""
CHECK_PERIOD_S = 0.1
RETRY_PAUSE_S = 0.2
"""The real pause is up to twice this, so that a crowd does not come back in waves."""
LOST_PAUSE_S = 1.0
"""The same for a view that is refused, while others go on."""
MAX_DIAL_S = 24.0
"""Each dial that times out doubles the next one's time up to this, as handshakes may be queuing."""
PROBE = "time, moves"
"""It asks for the time, and says that we take advice to move."""
PROBE_PERIOD_S = 5.0
MAX_MESSAGE_BYTES = 16 << 20
MAX_VIEWS = 256
MAX_QUERY_BYTES = 12_000
"""A publisher takes no more views on one connection, and 16 KiB of headers."""

REMEDIES = {
    401: "this needs the cluster's view token, or a named token that is not revoked or expired",
    404: "there is no such view; /v1/cluster and /v1/views list them",
    409: "it belongs to another cluster than the one in the cluster file",
}

ClusterLike = Cluster | str | os.PathLike[str]
After = int | Mapping[str, int] | None
Tagged = tuple[str, GroupsFirstMessage]
News = asyncio.Queue[Callable[[], list[Tagged] | None]]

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
    async with contextlib.aclosing(_listen(cluster, [view], after, groups_first)) as messages:
        async for _, message in messages:
            yield message


def subscribe_many(
    cluster: ClusterLike, views: Iterable[str], after: After = None, *, groups_first: bool = False
) -> Generator[Tagged, None, None]:
    """Yields (view, message), where each view has the messages that `subscribe` would give.

    The views share connections. `after` is one version for all, or one for each view that it names.
    A view that is refused later on, as when it is unshared, is stale while the others go on.
    """
    return iterate(subscribe_many_async(cluster, views, after, groups_first=groups_first))


def subscribe_many_async(
    cluster: ClusterLike, views: Iterable[str], after: After = None, *, groups_first: bool = False
) -> AsyncGenerator[Tagged, None]:
    """As `subscribe_many`, for `async for`."""
    names = [views] if isinstance(views, str) else list(dict.fromkeys(views))
    if not names or not all(names):
        raise ValueError("name at least one view, and none by an empty name")
    return _listen(cluster, names, after, groups_first)


def _batches(views: list[str]) -> list[list[str]]:
    """The views of each connection. One whose id has a comma cannot be listed with others."""
    batches: list[list[str]] = [[]]
    size = 0
    for view in (view for view in views if "," not in view):
        cost = len(quote(view, safe="")) + len(",,4102444800,4102444800")
        if len(batches[-1]) == MAX_VIEWS or size + cost > MAX_QUERY_BYTES:
            batches.append([])
            size = 0
        batches[-1].append(view)
        size += cost
    return [batch for batch in batches if batch] + [[view] for view in views if "," in view]


async def _listen(
    cluster: ClusterLike, views: list[str], after: After, groups_first: bool
) -> AsyncGenerator[Tagged, None]:
    """Readers queue what publishers send, and it is judged only when the caller asks for it, so
    that the caller's own delay counts towards a result's age."""
    cluster = as_cluster(cluster)
    if not cluster.publishers:
        raise Error("the cluster has no publisher")
    # While this is full the socket backs up, and the publisher skips versions and says so.
    news: News = asyncio.Queue(maxsize=1)
    starts = after if isinstance(after, Mapping) else dict.fromkeys(views, after)
    trackers = {view: Tracker(cluster.step_s, _now(), starts.get(view), view)
                for view in views}
    readers = _Readers(cluster, groups_first, news)
    for batch in _batches(views):
        readers.start({view: trackers[view] for view in batch})
    checked = _now()
    try:
        while True:
            await readers.replace_ended()
            try:
                async with asyncio.timeout(CHECK_PERIOD_S):
                    tell_trackers = await news.get()
            except TimeoutError:
                shown = readers.check()
            else:
                shown = tell_trackers() or []
                # Other views, or links that fail again and again, can keep the queue busy for good.
                if _now() >= checked + CHECK_PERIOD_S:
                    checked = _now()
                    shown += readers.check(is_busy=True)
            judged = _now()
            for place, (view, message) in enumerate(shown):
                # The caller has had a turn since, for each message before this one.
                if place > 0 and isinstance(message, Groups):
                    yield view, aged(message, _now() - judged)
                else:
                    yield view, message
    finally:
        await readers.close()


class _LostViews(Error):
    """Every publisher refuses these views, which had been served."""

    def __init__(self, reason: str, views: list[str]) -> None:
        super().__init__(reason)
        self.views = views


class _Readers:
    """The readers of one subscription, each with the tasks of its links."""

    def __init__(self, cluster: Cluster, groups_first: bool, news: News) -> None:
        self._new_reader = partial(_Reader, cluster, groups_first=groups_first, news=news)
        self._links_each = min(LINKS, len(cluster.publishers))
        self._links: dict[_Reader, list[asyncio.Task[None]]] = {}

    def start(self, trackers: dict[str, Tracker]) -> "_Reader":
        reader = self._new_reader(trackers)
        self._links[reader] = [asyncio.create_task(reader.run(link))
                               for link in range(self._links_each)]
        return reader

    def check(self, *, is_busy: bool = False) -> list[Tagged]:
        return [each for reader in self._links for each in reader.check(is_busy=is_busy)]

    async def replace_ended(self) -> None:
        """Gives each lost view a reader of its own. Raises Error once all are lost."""
        for reader, links in list(self._links.items()):
            try:
                for link in links:
                    if link.done():
                        link.result()
            except _LostViews as lost:
                await _cancel(links)
                del self._links[reader]
                rest = dict(reader.trackers)
                for view in lost.views:
                    self.start({view: rest.pop(view)}).is_lost = True
                if rest:
                    # A refusal that no view explains is final if it comes again.
                    self.start(rest).has_served = bool(lost.views)
                if all(each.is_lost for each in self._links):
                    raise Error(str(lost)) from None

    async def close(self) -> None:
        await _cancel([link for links in self._links.values() for link in links])


async def _cancel(links: list[asyncio.Task[None]]) -> None:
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
    """The views that share connections, and their trackers."""

    def __init__(
        self, cluster: Cluster, trackers: dict[str, Tracker], groups_first: bool, news: News
    ) -> None:
        self.trackers = trackers
        self.has_served = False
        self.is_lost = False
        self.serving: set[int] = set()
        self._cluster = cluster
        self._groups_first = groups_first
        self._dial_s = MAX_SILENCE_S
        self._tls = cluster.tls()
        self._rotation = Rotation(cluster, trackers)
        self._refusers: set[Address] = set()
        self._services: dict[int, dict[str, Service]] = {}
        self._news = news

    def check(self, *, is_busy: bool = False) -> list[Tagged]:
        now, is_behind = _now(), is_busy and bool(self.serving)
        return [(view, each) for view, tracker in self.trackers.items()
                for each in tracker.check(now, is_behind=is_behind)]

    async def run(self, link: int) -> None:
        """Keeps one link, to a publisher that no other link has."""
        while True:
            publisher = self._rotation.take(link)
            await self._tell_all(Tracker.dialing, link, _now())
            trouble = await self._visit(link, publisher)
            log.info("leaving publisher %s: %s", publisher, trouble)
            is_refused = self._refusers.issuperset(self._cluster.publishers)
            if is_refused and self.is_lost:
                (view,) = self.trackers
                await self._news.put(partial(self._deliver, link, view, Stale(0, "refused")))
            elif is_refused:
                lost = list(self.trackers)
                if len(lost) > 1:
                    lost = await asyncio.to_thread(self._refused_views)
                raise _LostViews(trouble, lost) if self.has_served else Error(trouble)
            self._rotation.give_back(link)
            await self._tell_all(Tracker.closed, link)
            pause_s = LOST_PAUSE_S if self.is_lost else RETRY_PAUSE_S
            await asyncio.sleep(pause_s * random.uniform(1, 2))

    async def _tell_all(self, call: Callable[..., object], *arguments: object) -> None:
        def tell() -> None:
            for tracker in self.trackers.values():
                call(tracker, *arguments)

        await self._news.put(tell)

    def _refused_views(self) -> list[str]:
        """A WebSocket's refusal does not say which view it is about."""
        refused = []
        with contextlib.closing(Publishers(self._cluster)) as publishers:
            for view in self.trackers:
                try:
                    publishers.get("range", {"view": view})
                except Refused as refusal:
                    if refusal.status != 404 or not self.has_served:
                        raise
                    refused.append(view)
        return refused

    def _url(self, link: int, publisher: Address) -> str:
        trackers = self.trackers.values()
        query = {"cluster": self._cluster.id, "lean": "true"}
        if link > 0:
            query["spare"] = "true"
        query["settings"] = "true"
        if views := ",".join(tracker.view for tracker in trackers):
            query["views" if len(trackers) > 1 else "view"] = views
        if self._groups_first:
            query["groups_first"] = "true"
        for name, versions in (("after", [tracker.covered for tracker in trackers]),
                               ("graphs_after", [tracker.graphs_covered for tracker in trackers])):
            if any(version is not None for version in versions):
                query[name] = ",".join("" if each is None else str(each) for each in versions)
        scheme = "wss" if self._tls else "ws"
        return f"{scheme}://{publisher}/v1/stream?{urlencode(query, safe=',', quote_via=quote)}"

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
                self.serving.add(link)
                self.has_served, self.is_lost = True, False
                self._rotation.note_success(link)
                self._dial_s = MAX_SILENCE_S
                return await self._follow(link, socket)
        except Declined as error:
            refused = 400 <= error.status < 500 and not error.may_pass
            trouble = REMEDIES.get(error.status, str(error)) if refused else str(error)
        except (OSError, WebSocketException, ValueError, LookupError, TypeError) as error:
            refused = isinstance(error, ssl.SSLCertVerificationError)
            trouble = str(error) or "no answer"
            if isinstance(error, TimeoutError) and link not in self.serving:
                self._dial_s = min(2 * self._dial_s, MAX_DIAL_S)
        finally:
            self.serving.discard(link)
            self._services.pop(link, None)
        if refused:
            self._refusers.add(publisher)
        else:
            self._refusers.discard(publisher)
        return f"{publisher}: {trouble}"

    async def _follow(self, link: int, socket: Socket) -> str:
        """Returns why another publisher is worth trying."""
        has_spare = len(self._cluster.publishers) > LINKS
        asked = -PROBE_PERIOD_S
        probing = False
        services = self._services[link] = {view: Service() for view in self.trackers}
        leans = {view: LeanReader() for view in self.trackers}
        first, shared_at = next(iter(leans)), _now()
        while not (has_spare and should_move(link, self._services, _now())):
            if not probing and _now() >= asked + PROBE_PERIOD_S:
                asked, probing = _now(), True
                await socket.send(PROBE)
                await self._tell_all(Tracker.probing, link, asked)
            document = json.loads(await _hear(socket))
            if document["type"] == "move" and self._leaves(link, document["to"]):
                return "it has sent us elsewhere"
            view = document.get("for", first)
            message = parse_message(leans[view].read(document))
            if not self.trackers[view].admits(message):
                return "another view is its first"
            if self.trackers[view].misses_graphs(link):
                return "it has begun at a later version"
            services[view].note(message, _now())
            if isinstance(message, Heartbeat) and message.time_ms is not None:
                probing = False
            if len(leans) > 1 and _now() > shared_at + CHECK_PERIOD_S:
                # Any view's message shows all of them that the publisher is there.
                shared_at = _now()
                await self._tell_all(_take_heartbeat, link, Heartbeat())
            if isinstance(message, Heartbeat) and "for" not in document:
                await self._tell_all(_take_heartbeat, link, message)
            else:
                await self._news.put(partial(self._deliver, link, view, message))
        return services[first].stale

    def _leaves(self, link: int, addresses: list[str]) -> bool:
        # The trackers hear only later that the other link has left.
        leaves = (len(self.serving) == LINKS
                  and any(each.may_leave(link, _now()) for each in self.trackers.values())
                  and self._rotation.follow(link, addresses))
        if leaves:
            self.serving.discard(link)
        return leaves

    def _deliver(self, link: int, view: str, message: Incoming) -> list[Tagged]:
        tracker = self.trackers[view]
        shown = tracker.receive(link, message, _now())
        if isinstance(message, Stale):
            # The link may close next, and the publisher's reason would go with it.
            shown = tracker.check(_now())
        return [(view, each) for each in shown]


def _take_heartbeat(tracker: Tracker, link: int, heartbeat: Heartbeat) -> None:
    tracker.receive(link, heartbeat, _now())
