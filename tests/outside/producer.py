"""A producer that forgets each quote at its receipt, and notes what it was told."""

import asyncio
import bisect
import contextlib
import random
import struct
import time

from link import field, frame, one, parse, signed, varint
from source import SECOND

FEED, OPEN, BATCH, LEADERSHIP, RECEIPT, NOTICE = 6, 1, 2, 3, 4, 5
LINK_ERRORS = (OSError, EOFError, TimeoutError)


class Producer:
    """A twin with `tells_gaps` says so wherever its numbers jump. A plain line starts a new run
    from its cursor every `run_s`. Quotes leave `lag_s(now)` after their stamps."""

    def __init__(self, cluster, line, quotes, twin="", tells_gaps=False, run_s=1e9,
                 lag_s=lambda now: 0):
        self.cluster, self.line, self.quotes, self.twin = cluster, line, quotes, twin
        self.tells_gaps, self.run_s, self.lag_s = tells_gaps, run_s, lag_s
        self.numbers = [quote.number for quote in quotes]
        self.due, newest = [], 0
        for quote in quotes:
            self.due.append(newest := max(newest, quote.time))
        self.symbols = {name: i for i, name in enumerate({quote.symbol for quote in quotes})}
        self.answered = 0  # So many quotes have had a receipt.
        self.refused, self.errors, self.ended = set(), [], False

    async def run(self):
        while not self.ended and not self.errors:
            self.id, self.term, self.base, self.way = random.getrandbits(64) | 1, 0, None, None
            gateways = self.cluster.addresses("gateway", self.cluster.site_of(self.line))
            links = [asyncio.create_task(self.attend(address, self.id)) for address in gateways]
            until = time.time() + self.run_s
            try:
                while not self.ended and not self.errors and time.time() < until:
                    self.pump()
                    await asyncio.sleep(0.004)
            finally:
                for link in links:
                    link.cancel()

    async def attend(self, address, run):
        log = "/".join(filter(None, [self.cluster.file["id"], self.cluster.site_of(self.line)]))
        hello = (field(1, 1) + field(2, log) + field(3, "outside")
                 + field(4, 2) + field(5, self.cluster.feed_token))
        while run == self.id:
            with contextlib.suppress(*LINK_ERRORS):
                reader, writer = await self.cluster.dial(address)
                try:
                    writer.write(frame(field(1, hello)))
                    while True:
                        async with asyncio.timeout(1.5):
                            size, = struct.unpack("<I", await reader.readexactly(4))
                            message = parse(await reader.readexactly(size))
                        if run != self.id:
                            return
                        self.hear(writer, parse(one(message, FEED, b"")))
                finally:
                    self.way = None if self.way is writer else self.way
                    writer.transport.abort()
            await asyncio.sleep(0.05)

    def hear(self, writer, message):
        if LEADERSHIP in message:
            word = parse(message[LEADERSHIP][0])
            if one(word, 2) and one(word, 1) >= self.term:
                self.open(writer, one(word, 1))
            elif self.way is writer:
                self.way = None
        elif RECEIPT in message:
            # Even a deposed leader's receipt is a promise.
            self.take_receipt(parse(message[RECEIPT][0]), writer is self.way)
        elif NOTICE in message and one(notice := parse(message[NOTICE][0]), 2):
            self.errors.append(one(notice, 1).decode())

    def open(self, writer, term):
        self.way, self.term, self.sent, self.has_table = writer, term, self.answered, False
        self.floor, self.has_left = self.answered, False
        request = (field(1, self.line) + b"\x11" + struct.pack("<Q", self.id) + field(4, term)
                   + field(5, int(self.base is not None)) + field(65, self.twin))
        if self.twin and self.answered:
            request += field(66, self.numbers[self.answered - 1])
        writer.write(frame(field(FEED, field(OPEN, request))))

    def take_receipt(self, receipt, is_current):
        if self.base is None:
            self.base = 0 if self.twin else int(one(receipt, 8, b"") or 0)
            if self.base < self.answered:
                self.errors.append(f"the cursor is {self.base}, after {self.answered} receipts")
            self.sent = self.answered = self.base

        def count(number):
            return bisect.bisect_right(self.numbers, number) if self.twin else self.base + number

        through = count(one(receipt, 2))
        if is_current and not self.twin and through < self.floor:
            self.errors.append(f"a receipt for {through} came after one for {self.floor}")
        for refusal in map(parse, receipt.get(4, [])):
            self.refused.update(range(max(count(one(refusal, 1) - 1), self.answered),
                                      count(one(refusal, 2))))
        self.answered = max(self.answered, through)
        self.ended = bool(one(receipt, 5)) and self.answered == len(self.quotes)

    def is_after_gap(self, i):
        return i == 0 or (self.tells_gaps and self.numbers[i] != self.numbers[i - 1] + 1)

    def pump(self):
        now = time.time()
        due = bisect.bisect_right(self.due, (now - self.lag_s(now)) * SECOND)
        while self.way and self.base is not None and not self.has_left and time.time() < now + 0.02:
            begin = self.sent = max(self.sent, self.answered)
            if due <= begin < len(self.quotes) or self.way.transport.get_write_buffer_size() > 1e6:
                return
            end = min(max(due, begin), begin + 2000)
            self.sent = next((i for i in range(begin + 1, end) if self.is_after_gap(i)), end)
            self.has_left = self.sent == len(self.quotes)
            self.way.write(frame(field(FEED, field(BATCH, self.batch(begin, self.sent)))))

    def batch(self, begin, end):
        if not self.twin:
            first = begin - self.base + 1
        elif begin < end and self.is_after_gap(begin):
            first = self.numbers[begin]
        else:
            first = self.numbers[begin - 1] + 1
        batch = field(1, first) + field(5, int(self.has_left))
        if not self.has_table:
            batch += b"".join(field(2, name) for name in self.symbols)
            self.has_table = True
        if not (quotes := self.quotes[begin:end]):
            return batch
        times = [0] + [quote.time for quote in quotes]
        numbers = [first - 1] + self.numbers[begin:end]
        spreads = ((quote.ask - quote.bid + 2**63) % 2**64 - 2**63 for quote in quotes)
        columns = (field(1, b"".join(varint(self.symbols[quote.symbol]) for quote in quotes))
                   + field(2, b"".join(signed(b - a) for a, b in zip(times, times[1:])))
                   + field(3, b"".join(signed(quote.bid) for quote in quotes))
                   + field(4, b"".join(map(signed, spreads))) + field(5, 1))
        if self.twin:
            columns += field(65, b"".join(varint(b - a) for a, b in zip(numbers, numbers[1:])))
        else:
            batch += field(7, str(end).ljust(4096))  # So that segments fill, and are sealed.
        return batch + field(3, columns) + field(4, self.due[end - 1] // SECOND * SECOND)
