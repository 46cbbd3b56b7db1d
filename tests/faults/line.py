"""A small feed line that records every quote and receipt, and misbehaves on request."""

import asyncio
import random
import time

from faults import wire

SECOND = 10**9
CENT = 10**7
TICK_NS = 20_000_000
PHASE_NS = 6_000_000  # One tick falls just after each window's grace.
SILENCE_S = 1.5
SYMBOL_PREFIX = "probe."


class Line:
    """One run of a line, with a symbol of its own. Any thread may set the public attributes."""

    def __init__(self, target, name, note):
        self.name = name
        self.muted = False
        self.lag_ns = 0  # Stamps are this much behind the clock; ahead if negative.
        self.resends = False  # Reconnects at every tick that finds it set, and sends from 1.
        self.ends = False
        self._target, self._note = target, note
        self._run = random.getrandbits(63) + 1
        self._symbol = f"{SYMBOL_PREFIX}{self._run:x}"
        self._quotes = []
        self._term, self._leader, self._next, self._rewinds = 0, None, None, False
        self._resumes = self._named = self._over = False
        self._acked = self._acked_at_open = 0

    async def run(self):
        """Returns once the line has ended or was fenced."""
        self._note("opened", symbol=self._symbol, line=self.name)
        links = [asyncio.create_task(self._keep_link(at)) for at in self._target.gateways]
        try:
            while not self._over:
                await asyncio.sleep((PHASE_NS - time.time_ns()) % TICK_NS / SECOND)
                if not self.muted:
                    self._tick()
        finally:
            for link in links:
                link.cancel()

    def _tick(self):
        now = time.time_ns()
        stamp = now - self.lag_ns
        ends = self.ends  # Read once: another thread may set it while a batch is being written.
        if ends:
            self._note("ending", symbol=self._symbol)
        else:
            bid = 10_000 + random.randrange(20)
            self._quotes.append((stamp, bid))
            self._note("sent", symbol=self._symbol, number=len(self._quotes), ts=stamp,
                       bid=bid * CENT, ask=(bid + 1) * CENT)
        if self._next is None:
            return
        if self.resends:
            self.resends, self._rewinds = False, True
            self._leader.transport.abort()
            self._next = None
            return
        self._send_rest(stamp, ends)

    def _send_rest(self, heartbeat_ns, ends):
        rest = self._quotes[self._next - 1:]
        stamps = [stamp for stamp, _ in rest]
        columns = {
            1: bytes(len(rest)),
            2: wire.packed_signed(b - a for a, b in zip([0, *stamps], stamps)),
            3: wire.packed_signed(bid for _, bid in rest),
            4: wire.packed_signed(1 for _ in rest),
            5: CENT,
        }
        batch = {1: self._next, 3: columns, 4: heartbeat_ns, 5: int(ends)}
        if not self._named:
            batch[2], self._named = self._symbol.encode(), True
        self._leader.write(wire.frame({wire.FEED: {wire.BATCH: batch}}))
        self._next = None if ends else len(self._quotes) + 1

    async def _keep_link(self, address):
        while True:
            try:
                await self._converse(address)
            except (OSError, EOFError):
                await asyncio.sleep(0.05)

    async def _converse(self, address):
        async with asyncio.timeout(SILENCE_S):
            reader, writer = await asyncio.open_connection(*address, ssl=self._target.tls)
        try:
            writer.write(wire.hello(self._target, wire.PURPOSE_FEED, "feed_token"))
            opening = False
            while True:
                async with asyncio.timeout(SILENCE_S):
                    message = await wire.receive(reader)
                for kind, body in wire.fields(message.get(wire.FEED, b"")):
                    opening = self._on_message(writer, kind, body, opening)
        finally:
            writer.transport.abort()
            if self._leader is writer:
                self._leader = self._next = None

    def _on_message(self, writer, kind, body, opening):
        """Returns whether this link still awaits the answer to an OpenLine."""
        message = dict(wire.fields(body))
        if kind == wire.LEADERSHIP and message.get(2) and message[1] >= self._term:
            self._term, self._leader, self._next, self._named = message[1], writer, None, False
            self._acked_at_open = self._acked
            request = {1: self.name.encode(), 2: wire.Fixed64(self._run), 4: self._term,
                       5: int(self._resumes)}
            writer.write(wire.frame({wire.FEED: {wire.OPEN: request}}))
            return True
        if kind == wire.RECEIPT:
            answers = opening and writer is self._leader and message.get(1) == self._term
            self._on_receipt(body, message, answers)
            return opening and not answers
        if kind == wire.NOTICE:
            self._note("notice", symbol=self._symbol, text=message.get(1, b"").decode(),
                       fatal=bool(message.get(2)))
            self._over |= bool(message.get(2))
        return opening

    def _on_receipt(self, body, message, answers_open):
        through = message.get(2, 0)
        ranges = [dict(wire.fields(value)) for field, value in wire.fields(body) if field == 4]
        self._note("receipt", symbol=self._symbol, through=through, ended=bool(message.get(5)),
                   owed=self._acked_at_open if answers_open else 0,
                   refusals=[[refused[1], refused[2]] for refused in ranges])
        self._acked, self._resumes = max(self._acked, through), True
        self._over |= bool(message.get(5))
        if answers_open:
            self._next, self._rewinds = 1 if self._rewinds else through + 1, False
