"""A producer's way to the leading gateway."""

import asyncio
import contextlib
import itertools
import ssl
from typing import Protocol

from google.protobuf.message import DecodeError

from comove.cluster import Address, Cluster
from comove.feed_pb2 import FeedMessage, Forward, Leadership
from comove.link import Link
from comove.message_pb2 import Hello, Message

PROTOCOL = 1
RETRY_PAUSE_S = 0.1
ROUTE_CHECK_PERIOD_S = 0.3


class Listener(Protocol):
    """An exception from any of these ends LeaderLink.run()."""

    async def on_leader(self, link: Link, term: int) -> None:
        """There is a new leader, or a new way to it. Whatever was sent before may be lost."""

    def on_message(self, link: Link, message: FeedMessage) -> None:
        """That leader's receipts and notices."""

    def on_lost(self, reason: str, denied: bool) -> None:
        """There is no way to a leader now. `denied` means that most gateways refuse us."""


class LeaderLink:
    """It listens to every gateway, so it hears of a new leader at once, and it goes through a
    follower when it is cut from the leader alone."""

    def __init__(self, cluster: Cluster, listener: Listener) -> None:
        self._cluster = cluster
        self._listener = listener
        self._tls = cluster.tls()
        self._links: dict[Address, Link] = {}
        self._refusers: set[Address] = set()
        self._leader: Address | None = None
        self._term = 0

    async def run(self) -> None:
        await asyncio.gather(self._seek_route(), *map(self._attend, self._cluster.gateways))

    async def _seek_route(self) -> None:
        """With no leader at two checks in a row, there may be one that only followers can reach."""
        was_leaderless = False
        for gateway in itertools.cycle(self._cluster.gateways):
            await asyncio.sleep(ROUTE_CHECK_PERIOD_S)
            if was_leaderless and self._leader is None and gateway in self._links:
                with contextlib.suppress(OSError):
                    await self._links[gateway].send(Message(feed=FeedMessage(forward=Forward())))
            was_leaderless = self._leader is None

    async def _attend(self, gateway: Address) -> None:
        while True:
            try:
                with contextlib.closing(await Link.dial(gateway, self._tls)) as link:
                    await self._converse(gateway, link)
            except (OSError, EOFError, DecodeError) as error:
                if isinstance(error, ssl.SSLCertVerificationError | PermissionError):
                    self._refusers.add(gateway)
                self._links.pop(gateway, None)
                self._lose(gateway, f"{gateway}: {str(error) or 'no answer'}")
            await asyncio.sleep(RETRY_PAUSE_S)

    async def _converse(self, gateway: Address, link: Link) -> None:
        """Ends only by an exception."""
        hello = Hello(
            protocol=PROTOCOL,
            cluster_id=self._cluster.id,
            name="python-feed",
            purpose=Hello.FEED,
            token=self._cluster.feed_token,
        )
        await link.send(Message(hello=hello))
        while not (message := await link.receive()).HasField("refusal"):
            self._refusers.discard(gateway)
            self._links[gateway] = link
            if message.feed.HasField("leadership"):
                await self._take_leadership(gateway, link, message.feed.leadership)
            elif gateway == self._leader:
                self._listener.on_message(link, message.feed)
        raise PermissionError(message.refusal.reason)

    async def _take_leadership(self, gateway: Address, link: Link, leadership: Leadership) -> None:
        if leadership.forwarded and self._leader and leadership.term == self._term:
            return
        if leadership.leads and leadership.term >= self._term:
            self._leader, self._term = gateway, leadership.term
            await self._listener.on_leader(link, leadership.term)
        else:
            self._lose(gateway, "no gateway leads")

    def _lose(self, gateway: Address, reason: str) -> None:
        if self._leader in (gateway, None):
            self._leader = None
            denied = gateway in self._refusers
            most = 2 * len(self._refusers) > len(self._cluster.gateways)
            self._listener.on_lost(reason, denied and most)
