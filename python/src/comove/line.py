"""The feed protocol: opens the line with each leader, and keeps the outbox flowing to it."""

import asyncio
import contextlib
import enum
import logging
import secrets
import threading
import time

from comove.cluster import Cluster
from comove.error import Error
from comove.feed_pb2 import Batch, FeedMessage, OpenLine, Receipt
from comove.leader_link import LeaderLink
from comove.link import Link
from comove.message_pb2 import Message
from comove.outbox import Outbox, Position
from comove.pulse import Pulse

LINGER_S = 0.002
"""How long a quote waits for others to share its batch."""
WATCH_PERIOD_S = 0.3
QUIET_WAIT_S = 2.0
"""How long the line waits for the cluster before it says why. An election is shorter."""

log = logging.getLogger("comove")


class Status(enum.Enum):
    """Where the run stands with the gateways. A change of leader leads to SEEKING or OPENING."""

    SEEKING = "there is no way to a leader"
    OPENING = "a leader has been sent OpenLine"
    OPEN = "it has answered, and the outbox flows to it"


class Phase(enum.IntEnum):
    """Where the caller stands with its source. It only rises."""

    HISTORY = enum.auto()
    LIVE = enum.auto()
    ENDING = enum.auto()


class Line:
    """One run of a line. The Outbox holds what is to be sent, the Pulse decides what a quiet line
    says, and the LeaderLink finds where to send it. This is the conversation that joins them.

    run() has an event loop to itself. Other threads may use the public attributes while they hold
    `changed`, which is notified at each receipt.
    """

    def __init__(self, cluster: Cluster, name: str, history: bool, every_version: bool) -> None:
        self.changed = threading.Condition()
        self.outbox = Outbox()
        self.pulse = Pulse()
        self.phase = Phase.HISTORY if history else Phase.LIVE
        self.held_callers = 0
        """How many calls are under way that keep their thread from reading its source."""
        self.stored_cursor: bytes | None = None
        """What earlier runs left. It is known once any leader has confirmed this one."""
        self.trouble = "no gateway has answered"
        self.work = asyncio.Event()
        """To be set, on the loop, when the outbox has something new."""
        self._request = OpenLine(
            line=name, run=secrets.randbits(64) | 1, history=history, every_version=every_version
        )
        self._link = LeaderLink(cluster, self)
        self._status = Status.SEEKING
        self._pump: asyncio.Task[None] | None = None  # There is one exactly while OPEN.
        self._idle_is_due = False
        self._stalled_s = 0.0

    async def run(self) -> None:
        """Raises Error once the run cannot go on, and never returns."""
        await asyncio.gather(self._link.run(), self._beat(), self._watch())

    async def on_leader(self, link: Link, term: int) -> None:
        assert term >= self._request.term
        self._enter(Status.OPENING, "the leader has not confirmed it")
        self._request.term = term
        self._request.resumes = self.stored_cursor is not None
        await link.send(Message(feed=FeedMessage(open=self._request)))

    def on_lost(self, reason: str, denied: bool) -> None:
        self._enter(Status.SEEKING, reason)
        if denied and self.stored_cursor is None:
            raise Error(reason)

    def on_message(self, link: Link, message: FeedMessage) -> None:
        assert self._status is not Status.SEEKING
        if message.HasField("receipt") and message.receipt.term == self._request.term:
            self._take_receipt(message.receipt)
            if self._status is Status.OPENING:
                self._enter(Status.OPEN, "the leader is not acknowledging")
                self._pump = asyncio.create_task(self._send_to(link))
        elif message.notice.fatal:
            raise Error(message.notice.text)
        elif message.HasField("notice"):
            self.trouble = message.notice.text
            log.warning("line %s: %s", self._request.line, self.trouble)

    def _enter(self, status: Status, trouble: str) -> None:
        assert (self._pump is not None) == (self._status is Status.OPEN)
        if self._pump is not None:
            self._pump.cancel()
        self._status, self.trouble, self._pump = status, trouble, None

    def _take_receipt(self, receipt: Receipt) -> None:
        acked = self.outbox.receipt.through
        if not acked <= receipt.through <= self.outbox.sent:
            raise Error(f"the gateway has {receipt.through} quotes of this run, but {acked} were "
                        f"acknowledged and {self.outbox.sent} sent")
        if self._stalled_s >= QUIET_WAIT_S:
            log.warning("line %s is moving again", self._request.line)
        self._stalled_s = 0
        for refused in receipt.refusals:
            if refused.last > acked:
                log.warning("%s of quotes %d to %d were refused: %s",
                            "some" if refused.stored else "all",
                            refused.first, refused.last, refused.reason)
        with self.changed:
            self.outbox.take_receipt(receipt)
            self.pulse.grace_ns = receipt.grace_ms * 10**6
            if self.stored_cursor is None:
                self.stored_cursor = receipt.cursor
            self.changed.notify_all()

    async def _send_to(self, link: Link) -> None:
        position = Position()
        with contextlib.suppress(OSError):  # The link's reader notices too, and dials again.
            while True:
                self.work.clear()
                with self.changed:
                    batch = self.outbox.next_batch(position) or self._take_idle()
                    is_drained = self.outbox.is_drained(position)
                if batch is None:
                    await self.work.wait()
                    continue
                await link.send(Message(feed=FeedMessage(batch=batch)))
                await asyncio.sleep(LINGER_S if is_drained and not batch.idle else 0)

    def _take_idle(self) -> Batch | None:
        """Idleness is true only of one moment, so it is judged as the batch is sent."""
        was_due, self._idle_is_due = self._idle_is_due, False
        if was_due and not self.held_callers and self.pulse.is_idle(time.monotonic()):
            return Batch(first=self.outbox.sent + 1, idle=True)
        return None

    async def _beat(self) -> None:
        while True:
            await asyncio.sleep(self.pulse.until_beat_s(time.time_ns()))
            # Quotes are stamped under this lock too, so none is older than an earlier heartbeat.
            with self.changed:
                now, clock_ns = time.monotonic(), time.time_ns()
                self.pulse.beat(now)
                if self.phase is not Phase.LIVE or self.held_callers:
                    continue
                if self.pulse.take_heartbeat(now, clock_ns):
                    self.outbox.marks = self.outbox.marks._replace(heartbeat_ns=clock_ns)
                self._idle_is_due = True
            self.work.set()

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
