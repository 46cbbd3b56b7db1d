"""A producer's ways to the leading gateway."""

import asyncio
import contextlib
import itertools
import ssl
from typing import Protocol

from google.protobuf.message import DecodeError

from comove.cluster import Address, Cluster
from comove.error import Error
from comove.feed_pb2 import FeedMessage, Forward, Leadership
from comove.link import Link
from comove.message_pb2 import Hello, Keepalive, LogTag, Message
from comove.roster_pb2 import Roster

PROTOCOL = 1
RETRY_PAUSE_S = 0.1
ROUTE_CHECK_PERIOD_S = 0.3
SCOUT_MESSAGES = 5
ELECTION_BITS = 16
"""The bits of a term above these are its era, which is new whenever all gateways have started."""
ANOTHER_LOG = "two logs are never joined: "
HELD_TOKEN = "a restore holds this token until it is reinstated"
"""A refusal that producers wait out, as an operator is about to end it."""


def _as_told_at(dialed: Address, message: Message) -> Message:
    """Drops a roster in which no gateway has moved, if `dialed` is a way of the caller's own."""
    bearers: list[Keepalive | LogTag] = [message.keepalive, message.keepalive.log]
    for bearer in bearers:
        seats = bearer.roster.seats
        if seats and not any(seat.generation or (seat.host, seat.port) == dialed for seat in seats):
            bearer.ClearField("roster")
    return message


class Listener(Protocol):
    """An exception from any of these ends LeaderLink.run()."""

    def on_way(self, link: Link, leadership: Leadership) -> None:
        """There is a new way to the leader. Whatever was sent by it before may be lost."""

    def on_way_closed(self, link: Link) -> None:
        """That way no longer leads to the leader."""

    def on_message(self, link: Link, message: FeedMessage) -> None:
        """The leader's receipts and notices."""

    def on_lost(self, reason: str, denied: bool) -> None:
        """There is no way to a leader now. `denied` means that most gateways refuse us."""


class LeaderLink:
    """The ways are its own connection, and one that a follower forwards. It listens to every
    gateway, so it hears of a new leader at once. All its ways lead to one leader, in one term.
    It follows what the gateways say of their own changes, so it finds one that is new. It keeps to
    the first log that a gateway speaks for, through restores, and refuses a gateway of another."""

    def __init__(self, cluster: Cluster, listener: Listener) -> None:
        self.wants_spare = False
        """Whether to ask a follower for a second way whenever there is only one."""
        self._cluster = cluster
        self._listener = listener
        self._tls = cluster.tls()
        self._links: dict[Address, Link] = {}
        self._refusers: set[Address] = set()
        self._ways: dict[Address, Link] = {}
        self._term = 0
        self._meant: set[int] = set()
        self._log = 0
        self._is_alone = False
        self._lineage: list[int] = []
        """The logs that it was restored from, the oldest first, and then itself."""
        self._era = 0
        self._eras: dict[Address, int] = {}
        """The last that each gateway spoke of."""
        self._scouts: list[asyncio.Task[None]] = []
        self._gateways = list(cluster.gateways)
        """By rank."""
        self._generations: dict[int, int] = {}
        """Of each address that has come from a gateway, and not from the cluster file."""
        self._attendants: list[asyncio.Task[None]] = []
        self._failure: asyncio.Future[None] | None = None

    async def run(self) -> None:
        self._failure = asyncio.get_running_loop().create_future()
        self._attendants = [self._start_attending(gateway) for gateway in self._gateways]
        try:
            await asyncio.gather(self._seek_route(), self._failure)
        finally:
            for attendant in self._attendants + self._scouts:
                attendant.cancel()

    def _start_attending(self, gateway: Address) -> asyncio.Task[None]:
        def report(task: asyncio.Task[None]) -> None:
            error = None if task.cancelled() else task.exception()
            if error and self._failure and not self._failure.done():
                self._failure.set_exception(error)

        attendant = asyncio.create_task(self._attend(gateway))
        attendant.add_done_callback(report)
        return attendant

    def _check(self, log: LogTag) -> None:
        theirs = f"{ANOTHER_LOG}it keeps log {log.identity:016x}"
        if not self._may_enter(log):
            raise PermissionError(
                f"{theirs}, but this program has been using log {self._log:016x}; "
                "restart it if the new log is meant"
            )
        if self._is_stray(log):
            raise PermissionError(
                f"{theirs} alone, but the log that is meant has {len(self._gateways)} gateways; "
                "if it is the one, restart this program with its cluster file"
            )

    async def _receive(self, gateway: Address, link: Link) -> Message:
        """A drill is meant by a file that lists three of its gateways, or no other."""
        message = await link.receive()
        for roster in message.keepalive.roster, message.keepalive.log.roster:
            seats = {Address(seat.host, seat.port) for seat in roster.seats}
            listed = set(self._cluster.gateways)
            if len(seats & listed) >= min(len(listed), 3):
                self._meant.add(roster.lineage.identity)
            if roster.lineage.restore.is_drill and roster.lineage.identity not in self._meant:
                raise ConnectionError("it is a drill's, and this program's cluster file is not")
        return _as_told_at(gateway, message)

    def _is_stray(self, log: LogTag) -> bool:
        """A single gateway is followed only if it was restored from the very log that is known."""
        is_known = (log.identity == self._log and self._is_alone) or self._log in log.ancestors
        return log.alone and len(self._gateways) > 1 and not is_known

    def _may_enter(self, log: LogTag) -> bool:
        """Whether it is the log that is known, or may have taken its place by a restore."""
        origin = log.ancestors[0] if log.ancestors else log.identity
        known = self._lineage or [origin]
        return origin == known[0] and log.identity not in known[:-1]

    def _notice_fall(self, gateway: Address, era: int) -> None:
        """Only disks that were all put back take a gateway to an earlier era."""
        if era < self._eras.get(gateway, 0):
            self._era = era - 1
        self._eras[gateway] = era

    def _enter_era(self, log: LogTag) -> None:
        """It may be that of a restored log, which has undone changes of gateways."""
        is_known = log.identity == self._log and log.era <= self._era
        if is_known or not log.identity or not self._may_enter(log) or self._is_stray(log):
            return
        self._log, self._era, self._is_alone = log.identity, log.era, log.alone
        self._lineage = [*log.ancestors, log.identity]
        self._generations.clear()
        if log.HasField("roster"):
            self._follow(log.roster)
        else:
            for rank, address in enumerate(self._cluster.gateways):
                self._move(rank, address)

    def _follow(self, roster: Roster) -> None:
        if self._log and roster.lineage.identity not in (0, self._log):
            return
        for rank, seat in enumerate(roster.seats):
            if seat.generation <= self._generations.get(rank, -1):
                continue
            self._generations[rank] = seat.generation
            self._move(rank, Address(seat.host, seat.port))

    def _move(self, rank: int, address: Address) -> None:
        if rank == len(self._gateways):
            self._gateways.append(address)
            self._attendants.append(self._start_attending(address))
        elif address != (former := self._gateways[rank]):
            self._attendants[rank].cancel()
            self._gateways[rank] = address
            self._attendants[rank] = self._start_attending(address)
            self._refusers.discard(former)
            self._links.pop(former, None)
            self._lose(former, f"{former} has been replaced")

    def _review_scouts(self) -> None:
        """While no gateway answers, asks for news at the cluster file's other addresses."""
        self._scouts = [scout for scout in self._scouts if not scout.done()]
        if self._links:
            for scout in self._scouts:
                scout.cancel()
        elif not self._scouts:
            left = (each for each in self._cluster.gateways if each not in self._gateways)
            self._scouts = [asyncio.create_task(self._scout(address)) for address in left]

    async def _scout(self, address: Address) -> None:
        with contextlib.suppress(OSError, EOFError, DecodeError, Error):
            with contextlib.closing(await Link.dial(address, self._tls)) as link:
                self._greet(address, link)
                for _ in range(SCOUT_MESSAGES):
                    news = (await self._receive(address, link)).keepalive
                    self._enter_era(news.log)
                    self._follow(news.roster)

    async def _seek_route(self) -> None:
        """With no leader at two checks in a row, there may be one that only followers can reach."""
        was_leaderless = False
        turns = (self._gateways[turn % len(self._gateways)] for turn in itertools.count())
        while True:
            await asyncio.sleep(ROUTE_CHECK_PERIOD_S)
            self._review_scouts()
            is_short = self.wants_spare and len(self._ways) == 1
            others = self._links.keys() - self._ways.keys()
            if others and (is_short or (was_leaderless and not self._ways)):
                gateway = next(filter(others.__contains__, turns))
                self._links[gateway].send(Message(feed=FeedMessage(forward=Forward())))
            was_leaderless = not self._ways

    async def _attend(self, gateway: Address) -> None:
        while True:
            try:
                with contextlib.closing(await Link.dial(gateway, self._tls)) as link:
                    await self._converse(gateway, link)
            except (OSError, EOFError, DecodeError) as error:
                if str(error) == HELD_TOKEN:
                    self._refusers.discard(gateway)
                elif isinstance(error, ssl.SSLCertVerificationError | PermissionError):
                    self._refusers.add(gateway)
                self._links.pop(gateway, None)
                self._lose(gateway, f"{gateway}: {str(error) or 'no answer'}")
            await asyncio.sleep(RETRY_PAUSE_S)

    def _greet(self, gateway: Address, link: Link) -> None:
        hello = Hello(
            protocol=PROTOCOL,
            cluster_id=self._cluster.id,
            name="python-feed",
            purpose=Hello.FEED,
            dialed=f"{gateway.host}:{gateway.port}",
            token=self._cluster.feed_token,
        )
        link.send(Message(hello=hello))

    async def _converse(self, gateway: Address, link: Link) -> None:
        """Ends only by an exception."""
        self._greet(gateway, link)
        while not (message := await self._receive(gateway, link)).HasField("refusal"):
            if message.keepalive.HasField("log"):
                self._check(message.keepalive.log)
                self._notice_fall(gateway, message.keepalive.log.era)
                self._enter_era(message.keepalive.log)
                if gateway not in self._gateways:
                    raise ConnectionError("it has been replaced")
            self._refusers.discard(gateway)
            self._links[gateway] = link
            if message.keepalive.HasField("roster"):
                self._follow(message.keepalive.roster)
                if gateway not in self._gateways:
                    raise ConnectionError("it has been replaced")
            elif message.feed.HasField("leadership"):
                self._take_leadership(gateway, link, message.feed.leadership)
            elif gateway in self._ways:
                self._listener.on_message(link, message.feed)
        raise PermissionError(message.refusal.reason)

    def _take_leadership(self, gateway: Address, link: Link, leadership: Leadership) -> None:
        # A later era may have been abandoned, so it counts only while there is a way to its leader.
        is_same_era = leadership.term >> ELECTION_BITS == self._term >> ELECTION_BITS
        is_old = leadership.term < self._term and (is_same_era or bool(self._ways))
        if not leadership.leads or is_old:
            self._lose(gateway, "no gateway leads")
            return
        while leadership.term > self._term and self._ways:
            self._listener.on_way_closed(self._ways.popitem()[1])
        self._ways[gateway], self._term = link, leadership.term
        self._listener.on_way(link, leadership)

    def _lose(self, gateway: Address, reason: str) -> None:
        if gateway in self._ways:
            self._listener.on_way_closed(self._ways.pop(gateway))
        if not self._ways:
            denied = gateway in self._refusers
            most = 2 * len(self._refusers) > len(self._gateways)
            self._listener.on_lost(reason, denied and most)
