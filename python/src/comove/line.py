"""The feed protocol: opens the line with each leader, and keeps the outbox flowing to it."""

import asyncio
import contextlib
import enum
import logging
import secrets
import time
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

from comove.archive_pb2 import Head
from comove.clock import steady_now
from comove.clock_correction import ClockCorrection
from comove.cluster import Cluster
from comove.error import Error
from comove.feed_pb2 import Batch, FeedMessage, Leadership, OpenLine, Receipt
from comove.hedge import Hedge
from comove.inbox import Inbox
from comove.leader_link import LeaderLink
from comove.link import Link
from comove.message_pb2 import Message
from comove.outbox import Outbox, Position
from comove.pulse import Pulse

LINGER_S = 0.002
"""How long a quote waits for others to share its batch."""
TIMER_SLACK_S = 0.0015
"""How late the event loop's timers may be, since it waits in whole milliseconds."""
WATCH_PERIOD_S = 0.3
QUIET_WAIT_S = 2.0
"""How long the line waits for the cluster before it says why. An election is shorter."""
NO_SEAT = "callers with this token"
"""Marks the only refusal that may pass, so that an open line waits it out."""

log = logging.getLogger("comove")


class Status(enum.Enum):
    """Where the run stands with the gateways. A change of leader leads to SEEKING or OPENING."""

    SEEKING = "there is no way to a leader"
    OPENING = "a leader has been sent OpenLine"
    OPEN = "it has answered, by one way or another"


class Phase(enum.IntEnum):
    """Where the caller stands with its source. It only rises."""

    HISTORY = enum.auto()
    LIVE = enum.auto()
    ENDING = enum.auto()


@dataclass
class _Route:
    """The line as it is open by one way. The leader stores what comes first, and drops copies."""

    link: Link
    is_forwarded: bool
    position: Position = field(default_factory=Position)
    is_full: bool = False


class Line:
    """One run of a line. The Outbox holds what is to be sent, the Pulse decides what a quiet line
    says, the LeaderLink finds the ways to send it by, and the Hedge decides when one way is not
    enough. This is the conversation that joins them.

    run() has an event loop to itself. Other threads may read the public attributes, and change
    them through the inbox, which rings at each receipt.
    """

    def __init__(
        self, cluster: Cluster, name: str, history: bool, every_version: bool, twin: str = ""
    ) -> None:
        self.inbox = Inbox()
        self.outbox = Outbox(is_twin=bool(twin))
        self.pulse = Pulse()
        self.clock = ClockCorrection()
        self.phase = Phase.HISTORY if history else Phase.LIVE
        self.stored_cursor: bytes | None = None
        """What earlier runs left. It is known once any leader has confirmed this one."""
        self.stored_number = 0
        self.first_receipt = Receipt()
        self.settled_cursor = 0
        """Counts the run's cursors, up to the last that is durable."""
        self.head: Head | None = None
        """Where the log stood when a leader last told of it, with the cluster's settings."""
        self.vouched_ns = 0
        """The last time that the line has vouched for by its own clock."""
        self.trouble = "no gateway has answered"
        self.work = asyncio.Event()
        """To be set, on the loop, when the inbox or the outbox has something new."""
        self.urgent = asyncio.Event()
        """To be set as well if that is a heartbeat, which does not wait to share a batch."""
        self._request = OpenLine(line=name, run=secrets.randbits(64) | 1, history=history,
                                 every_version=every_version, twin=twin)
        self._link = LeaderLink(cluster, self)
        self._status = Status.SEEKING
        self._routes: dict[Link, _Route] = {}
        # No receipt of this term by that way may be for less, though one by another may have
        # overtaken it. These outlast a route, whose OpenLine can be answered after the next began.
        self._floors: WeakKeyDictionary[Link, int] = WeakKeyDictionary()
        self._hedge = Hedge()
        self._tells_time = False
        self._idle_is_due = False
        self._stalled_s = 0.0

    async def run(self) -> None:
        """Raises Error once the run cannot go on, and never returns."""
        await asyncio.gather(self._link.run(), self._pump(), self._beat(), self._watch())

    def read_clock(self) -> tuple[int, bool]:
        """The cluster's time, and whether a leader has told it or is too old to."""
        now_ns, is_known = self.clock.read()
        return now_ns, is_known or (self.stored_cursor is not None and not self._tells_time)

    def on_way(self, link: Link, leadership: Leadership) -> None:
        if leadership.HasField("head"):
            self.head = leadership.head
        self._routes.pop(link, None)
        self._hedge.start_afresh(time.monotonic())
        if not self._routes:
            self._enter(Status.OPENING, "the leader has not confirmed it")
        self._routes[link] = _Route(link, leadership.forwarded)
        if leadership.term != self._request.term:
            self._floors.clear()
        acked, _ = self.outbox.unacknowledged_numbers()
        self._floors.setdefault(link, acked)
        self._request.acknowledged = acked if self.outbox.twin else 0
        self._request.term = leadership.term
        self._request.resumes = self.stored_cursor is not None
        link.send(Message(feed=FeedMessage(open=self._request)))
        # A run that resumes need not wait for the answer: the leader has all that was acknowledged.
        self.work.set()

    def on_way_closed(self, link: Link) -> None:
        del self._routes[link]
        self._hedge.start_afresh(time.monotonic())
        self.work.set()

    def on_lost(self, reason: str, denied: bool) -> None:
        self._enter(Status.SEEKING, reason)
        if denied and (self.stored_cursor is None or NO_SEAT not in reason):
            raise Error(reason)

    def on_message(self, link: Link, message: FeedMessage) -> None:
        assert self._status is not Status.SEEKING
        if message.HasField("receipt") and message.receipt.term == self._request.term:
            self._take_receipt(link, message.receipt)
            if self._status is Status.OPENING:
                cause = ", or a twin has yet to send earlier quotes" if self.outbox.twin else ""
                self._enter(Status.OPEN, f"the leader is not acknowledging{cause}")
        elif message.HasField("clock"):
            _, was_known = self.clock.read()
            self.clock.take(message.clock)
            if link is self._main_route().link:
                self._hedge.start_afresh(time.monotonic())
            else:
                self._hedge.note_spare_answer()
            self.work.set()
            if not was_known:
                self.inbox.ring()
        elif message.notice.fatal:
            raise Error(message.notice.text)
        elif message.HasField("notice") and message.notice.text != self.trouble:
            self.trouble = message.notice.text
            log.warning("line %s: %s", self._request.line, self.trouble)

    def _enter(self, status: Status, trouble: str) -> None:
        assert (status is Status.OPEN) == bool(self._routes)
        self._status, self.trouble = status, trouble

    def _take_receipt(self, link: Link, receipt: Receipt) -> None:
        acked, sent = self.outbox.unacknowledged_numbers()
        if not self._floors[link] <= receipt.through <= sent:
            raise Error(f"the gateway has {receipt.through} quotes of this run, but {acked} "
                        f"were acknowledged and {sent} sent")
        self._tells_time |= receipt.tells_time
        if receipt.cursor_serial > self.settled_cursor:
            self.settled_cursor = receipt.cursor_serial
            self.inbox.ring()
        # A twin's receipts start again from each OpenLine, which may be older than the last.
        if not self.outbox.twin:
            self._floors[link] = receipt.through
        if twin := self.outbox.twin:
            twin.note_refusals(receipt)
        if receipt.through < acked:
            return
        if self.stored_cursor is None or receipt.through > acked:
            self._request.seen.CopyFrom(receipt.place)
        receipt = twin.translate(receipt) if twin else receipt
        self._acknowledge(receipt)

    def _acknowledge(self, receipt: Receipt) -> None:
        acked = self.outbox.receipt.through
        self._hedge.note_acknowledged(receipt.through, time.monotonic())
        self._link.wants_spare = True
        self.work.set()
        if self._stalled_s >= QUIET_WAIT_S:
            log.warning("line %s is moving again", self._request.line)
        self._stalled_s = 0
        for refused in receipt.refusals:
            if refused.last > acked:
                log.warning("%s of quotes %d to %d were refused: %s",
                            "some" if refused.stored else "all",
                            refused.first, refused.last, refused.reason)
        self.outbox.take_receipt(receipt)
        if self.stored_cursor is None:
            self.first_receipt = receipt
            self.stored_number, self.stored_cursor = receipt.stored_number, receipt.cursor
        self.inbox.ring()

    async def _pump(self) -> None:
        while True:
            self.work.clear()
            self.urgent.clear()
            self.inbox.drain()
            if self.inbox:
                self.work.set()
            routes = self._routes_in_use()
            ready = [route for route in routes if self._has_room(route)]
            batches = [self.outbox.next_batch(route.position) for route in ready]
            if ready and not any(batches):
                batches = [self._take_idle()] * len(ready)
            if routes:  # Quotes that a full link has not taken are waiting too.
                self._hedge.note_sent(self.outbox.sent, time.monotonic())
            may_compare = self._tells_time and len(self._routes) > 1
            if may_compare and self._hedge.take_question(time.monotonic()):
                self._compare_ways()
            is_drained = all(self.outbox.is_drained(route.position) for route in ready)
            for route, batch in zip(ready, batches):
                if batch:
                    route.link.send(Message(feed=FeedMessage(batch=batch)))
            if any(batches):
                has_quotes = any(batch.HasField("quotes") for batch in batches if batch)
                await (self._linger() if is_drained and has_quotes else asyncio.sleep(0))
            elif len(ready) < len(routes):
                await asyncio.sleep(LINGER_S)
            else:
                await self._await_work(self._hedge.due() if may_compare else None)

    def _has_room(self, route: _Route) -> bool:
        """A way that works off a backlog is well, however long a question waits behind that."""
        was_full, route.is_full = route.is_full, route.link.is_backed_up()
        if was_full and not route.is_full and route is self._main_route():
            self._hedge.start_afresh(time.monotonic())
        return not route.is_full

    def _compare_ways(self) -> None:
        """The question is the time, which the leader tells at once and by the way that asked."""
        question = Message(feed=FeedMessage(clock=self.clock.question()))
        for link in self._routes:
            link.send(question)

    def _main_route(self) -> _Route:
        """The direct one if it is open."""
        return min(self._routes.values(), key=lambda route: route.is_forwarded)

    def _routes_in_use(self) -> list[_Route]:
        """Quotes go by the main way alone, unless that is stalled. With none outstanding all ways
        are used, since no receipt would show that a heartbeat is held up."""
        if self.stored_cursor is None or not self._routes:
            return []
        is_settled = self.outbox.receipt.through == self.outbox.sent
        uses_all = self._hedge.is_on or is_settled
        return list(self._routes.values()) if uses_all else [self._main_route()]

    async def _linger(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LINGER_S):
                await self.urgent.wait()

    async def _await_work(self, hedge_at: float | None) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(hedge_at):
                await self.work.wait()

    def _take_idle(self) -> Batch | None:
        """Idleness is true only of one moment, so it is judged as the batch is sent."""
        was_due, self._idle_is_due = self._idle_is_due, False
        if was_due and not self.inbox.is_held() and self.pulse.is_idle(steady_now()):
            return Batch(first=self.outbox.next_number(), idle=True)
        return None

    async def _beat(self) -> None:
        while True:
            await self._await_beat()
            if self.inbox:  # A caller may have been stopped before it woke the loop.
                self.inbox.drain()
                self.work.set()
            now, (clock_ns, is_known) = steady_now(), self.clock.read()
            self._check_clock(now)
            self.pulse.beat(now)
            if self.phase is not Phase.LIVE or self.inbox.is_held():
                continue
            may_vouch = is_known or not self._tells_time
            if may_vouch and self.pulse.take_heartbeat(now, clock_ns):
                self.outbox.marks = self.outbox.marks._replace(heartbeat_ns=clock_ns)
                self.vouched_ns = clock_ns
                self.urgent.set()
            self._idle_is_due = True
            self.work.set()

    def _check_clock(self, now: float) -> None:
        routes = self._routes_in_use() if self._tells_time else []
        if routes and (check := self.clock.ask(now)):
            for route in routes:
                if not route.link.is_backed_up():
                    route.link.send(Message(feed=FeedMessage(clock=check)))

    async def _await_beat(self) -> None:
        """A heartbeat's delay is that of every result, so the loop itself waits out the end."""
        clock_ns, _ = self.clock.read()
        wait_s = self.pulse.until_beat_s(clock_ns)
        if not self.pulse.vouches_at_next_beat(clock_ns):
            return await asyncio.sleep(wait_s)
        due = time.monotonic() + wait_s
        await asyncio.sleep(wait_s - TIMER_SLACK_S)
        time.sleep(max(due - time.monotonic(), 0))

    async def _watch(self) -> None:
        """Warns of a wait even if no call is blocked, as send() is not until it is full."""
        while True:
            await asyncio.sleep(WATCH_PERIOD_S)
            if self._status is Status.OPEN and self.outbox.receipt.through == self.outbox.sent:
                continue
            before, self._stalled_s = self._stalled_s, self._stalled_s + WATCH_PERIOD_S
            if before < QUIET_WAIT_S <= self._stalled_s:
                log.warning("line %s is waiting for the cluster (%s)",
                            self._request.line, self.trouble)
