"""The feed protocol: finds the leading gateway, and keeps the outbox flowing to it."""

import asyncio
import contextlib
import itertools
import logging
import secrets
import ssl
import threading
import time

from google.protobuf.message import DecodeError

from comove.cluster import Address, Cluster
from comove.error import Error
from comove.feed_pb2 import FeedMessage, Forward, Leadership, OpenLine, Receipt
from comove.link import Link
from comove.message_pb2 import Hello, Message
from comove.outbox import Cursor, Outbox

PROTOCOL = 1
LINGER_S = 0.002
"""How long a quote waits for others to share its batch."""
RETRY_PAUSE_S = 0.1
CHECK_PERIOD_S = 0.3
QUIET_WAIT_S = 2.0
"""How long the line waits for the cluster before it says why. An election is shorter."""

log = logging.getLogger("comove")


class Line:
    """One run of a line. It listens to every gateway, so it hears of a new leader at once, and
    it goes through a follower when it is cut from the leader alone.

    run() has an event loop to itself. Other threads may use the public attributes while they hold
    `changed`, which is notified at each receipt.
    """

    def __init__(self, cluster: Cluster, name: str, history: bool) -> None:
        self.changed = threading.Condition()
        self.outbox = Outbox()
        self.live = not history
        self.held_back = False
        """Whether the caller has had to wait for room since the last heartbeat was due."""
        self.opened = False
        """Whether any leader has confirmed the run."""
        self.trouble = "no gateway has answered"
        self.work = asyncio.Event()
        """To be set, on the loop, when the outbox has something new."""
        self._cluster = cluster
        self._tls = cluster.tls()
        self._request = OpenLine(line=name, run=secrets.randbits(64) | 1, history=history)
        self._links: dict[Address, Link] = {}
        self._leader: Link | None = None
        self._pump: asyncio.Task[None] | None = None
        self._refusers: set[Address] = set()
        self._stalled_s = 0.0

    async def run(self) -> None:
        """Raises Error once the run cannot go on, and never returns."""
        gateways = map(self._attend, self._cluster.gateways)
        await asyncio.gather(self._beat(), self._seek_route(), self._watch(), *gateways)

    async def _beat(self) -> None:
        """Says that each window is complete as soon as its grace has run out."""
        while True:
            step_ns = (self.outbox.receipt.step_s or 1) * 10**9
            grace_ns = self.outbox.receipt.grace_ms * 10**6
            await asyncio.sleep((grace_ns - time.time_ns()) % step_ns / 1e9)
            with self.changed:
                # A caller that was held back has older quotes to send, which this would make late.
                if self.live and not self.held_back and not self.outbox.ending:
                    self.outbox.heartbeat_ns = time.time_ns()
                self.held_back = False
            self.work.set()

    async def _seek_route(self) -> None:
        """With no leader at two checks in a row, there may be one that only followers can reach."""
        was_leaderless = False
        for gateway in itertools.cycle(self._cluster.gateways):
            await asyncio.sleep(CHECK_PERIOD_S)
            if was_leaderless and self._leader is None and gateway in self._links:
                with contextlib.suppress(OSError):
                    await self._links[gateway].send(Message(feed=FeedMessage(forward=Forward())))
            was_leaderless = self._leader is None

    async def _watch(self) -> None:
        """Warns of a wait even if no call is blocked, as send() is not until it is full."""
        while True:
            await asyncio.sleep(CHECK_PERIOD_S)
            if self._pump is not None and self.outbox.receipt.through == self.outbox.sent:
                continue
            before, self._stalled_s = self._stalled_s, self._stalled_s + CHECK_PERIOD_S
            if before < QUIET_WAIT_S <= self._stalled_s:
                log.warning("line %s is waiting for the cluster (%s)",
                            self._request.line, self.trouble)

    async def _attend(self, gateway: Address) -> None:
        while True:
            try:
                with contextlib.closing(await Link.dial(gateway, self._tls)) as link:
                    await self._converse(gateway, link)
            except (ssl.SSLCertVerificationError, PermissionError) as refusal:
                self._refusers.add(gateway)
                self.trouble = f"{gateway}: {refusal}"
                if not self.opened and len(self._refusers) > len(self._cluster.gateways) // 2:
                    raise Error(self.trouble) from None
            except (OSError, EOFError, DecodeError) as error:
                if self._leader is None:
                    self.trouble = f"{gateway}: {str(error) or 'no answer'}"
            await asyncio.sleep(RETRY_PAUSE_S)

    async def _converse(self, gateway: Address, link: Link) -> None:
        hello = Hello(
            protocol=PROTOCOL,
            cluster_id=self._cluster.id,
            name="python-feed",
            purpose=Hello.FEED,
            token=self._cluster.feed_token,
        )
        try:
            await link.send(Message(hello=hello))
            while not (message := await link.receive()).HasField("refusal"):
                self._refusers.discard(gateway)
                self._links[gateway] = link
                await self._take(link, message.feed)
            raise PermissionError(message.refusal.reason)
        finally:
            self._links.pop(gateway, None)
            if link is self._leader:
                self._follow(None)

    async def _take(self, link: Link, message: FeedMessage) -> None:
        if message.HasField("leadership"):
            await self._take_leadership(link, message.leadership)
        elif link is not self._leader:
            return
        elif message.HasField("receipt") and message.receipt.term == self._request.term:
            self._take_receipt(link, message.receipt)
        elif message.notice.fatal:
            raise Error(message.notice.text)
        elif message.HasField("notice"):
            self.trouble = message.notice.text
            log.warning("line %s: %s", self._request.line, self.trouble)

    async def _take_leadership(self, link: Link, leadership: Leadership) -> None:
        if leadership.forwarded and self._leader and leadership.term == self._request.term:
            return
        if leadership.leads and leadership.term >= self._request.term:
            self._follow(link)
            self._request.term = leadership.term
            self._request.resumes = self.opened
            await link.send(Message(feed=FeedMessage(open=self._request)))
        elif self._leader in (link, None):
            self._follow(None)

    def _follow(self, leader: Link | None) -> None:
        if self._pump is not None:
            self._pump.cancel()
        self._leader, self._pump = leader, None
        self.trouble = "the leader has not confirmed it" if leader else "no gateway leads"

    def _take_receipt(self, link: Link, receipt: Receipt) -> None:
        if self._stalled_s >= QUIET_WAIT_S:
            log.warning("line %s is moving again", self._request.line)
        self._stalled_s = 0
        for refused in receipt.refusals:
            if refused.last > self.outbox.receipt.through:
                log.warning("%s of quotes %d to %d were refused: %s",
                            "some" if refused.stored else "all",
                            refused.first, refused.last, refused.reason)
        with self.changed:
            self.outbox.take_receipt(receipt)
            self.opened = True
            self.changed.notify_all()
        if self._pump is None:
            self._pump = asyncio.create_task(self._send_from(link, Cursor(receipt.through)))

    async def _send_from(self, link: Link, cursor: Cursor) -> None:
        with contextlib.suppress(OSError):  # The link's reader notices too, and dials again.
            while True:
                self.work.clear()
                with self.changed:
                    batch = self.outbox.next_batch(cursor)
                    caught_up = cursor.through >= self.outbox.sent
                if batch is None:
                    await self.work.wait()
                    continue
                await link.send(Message(feed=FeedMessage(batch=batch)))
                await asyncio.sleep(LINGER_S if caught_up else 0)
