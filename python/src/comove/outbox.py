"""The quotes of one run, from the caller's hands to their acknowledgement. No I/O."""

import bisect
import operator
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from comove.feed_pb2 import PRICES_UNSTATED, Batch, QuoteColumns, Receipt
from comove.twin_numbers import TwinNumbers
from comove.values import check_symbol

BATCH_QUOTES = 10_000
"""A batch is cut at this size, unless a cursor covers more."""
MAX_BATCH_QUOTES = 65_536
BATCH_SYMBOLS = 10_000
TABLE_SYMBOLS = 262_144
"""When a connection's table of symbols is this full, the next batch starts an empty one."""


@dataclass(frozen=True)
class Totals:
    sent: int
    acked: int
    """Durably stored."""
    refused: int


class Marks(NamedTuple):
    """What a line says besides its quotes. No receipt confirms these, so every connection is told
    the latest."""

    heartbeat_ns: int = 0
    cursor: bytes = b""
    cursor_serial: int = 0
    ends: bool = False
    live: bool = False


@dataclass
class Position:
    """What one connection has been sent. A connection that has just opened the line starts anew."""

    through: int = 0
    table: list[str] = field(default_factory=list)
    symbols: int = 0
    """How many of `table`."""
    marks: Marks = Marks()


class _Pending(NamedTuple):
    first: int
    """As the batch gives it, which for a twin is in its own numbers."""
    last: int
    """The number of the batch's last quote."""
    table: list[str]
    symbols: int
    """How many of `table` the batch may name."""
    cursor: bytes
    cursor_serial: int
    quotes: bytes


class Outbox:
    """Numbers quotes from 1, and keeps them in batches until a receipt covers them. It knows of no
    link: each connection reads it through a Position of its own."""

    def __init__(self, is_twin: bool = False) -> None:
        self.twin = TwinNumbers() if is_twin else None
        """A twin's own numbers, which its batches carry in place of the count."""
        self.sent = 0
        self.receipt = Receipt()
        self.marks = Marks()
        self.prices = PRICES_UNSTATED
        """The kind that each batch of quotes states."""
        self._table: list[str] = []
        self._places: dict[str, int] = {}
        # Four numbers for each quote of the next batch: its symbol's place, time, bid and ask.
        self._filling: list[int] = []
        self._pending: list[_Pending] = []

    def totals(self) -> Totals:
        return Totals(self.sent, self.receipt.through - self.receipt.refused, self.receipt.refused)

    def next_number(self) -> int:
        """What a batch without quotes gives as `first`."""
        return self.twin.next if self.twin else self.sent + 1

    def unacknowledged_numbers(self) -> tuple[int, int]:
        """The last number that was acknowledged and the last that was added, as a gateway sees."""
        if self.twin:
            return self.twin.acknowledged, self.twin.last
        return self.receipt.through, self.sent

    def note_gap(self) -> None:
        if self.twin:
            self._cut()
            self.twin.note_gap()

    def add(self, symbol: str, time_ns: int, bid: int, ask: int, cursor: bytes = b"") -> bool:
        """Returns whether the quote began a batch. Takes nothing if the symbol is bad."""
        if symbol not in self._places:
            check_symbol(symbol)
            self._place([symbol])
        self._make_room(1)
        self._filling += self._places[symbol], time_ns, bid, ask
        self.sent += 1
        if cursor:
            self._move_cursor(cursor)
        return len(self._filling) == 4

    def check_symbols(self, symbols: Iterable[str]) -> None:
        for symbol in symbols:
            if symbol not in self._places:
                check_symbol(symbol)

    def add_columns(
        self,
        symbols: Sequence[str],
        times_ns: list[int],
        bids: list[int],
        asks: list[int],
        cursor: bytes = b"",
    ) -> None:
        """Puts checked quotes in one batch, together with their cursor."""
        assert len(symbols) <= MAX_BATCH_QUOTES
        self._place(list(dict.fromkeys(symbols)))
        numbers = [0] * (4 * len(symbols))
        numbers[0::4] = map(self._places.__getitem__, symbols)
        numbers[1::4], numbers[2::4], numbers[3::4] = times_ns, bids, asks
        self._make_room(len(symbols))
        self._filling += numbers
        self.sent += len(symbols)
        if cursor:
            self._move_cursor(cursor)

    def take_receipt(self, receipt: Receipt) -> None:
        assert self.receipt.through <= receipt.through <= self.sent
        self.receipt = receipt
        del self._pending[: self._count_through(receipt.through)]

    def is_drained(self, position: Position) -> bool:
        """Whether a connection has been sent every quote."""
        return max(position.through, self.receipt.through) == self.sent

    def next_batch(self, position: Position) -> Batch | None:
        """The connection's next batch, if any. A heartbeat and the end wait for all quotes."""
        index = self._count_through(position.through)
        if index == len(self._pending):
            self._cut()
        if index < len(self._pending):
            pending = self._pending[index]
            if position.table is not pending.table or position.symbols < pending.symbols:
                return _define_symbols(position, pending)
            quotes = QuoteColumns.FromString(pending.quotes)
            batch = Batch(first=pending.first, quotes=quotes, prices=self.prices)
            batch.cursor, batch.cursor_serial = pending.cursor, pending.cursor_serial
            position.through = pending.last
        elif position.marks != self.marks:
            batch = Batch(first=self.next_number())
        else:
            return None
        if self.is_drained(position):
            if self.marks.heartbeat_ns != position.marks.heartbeat_ns:
                batch.heartbeat_ns = self.marks.heartbeat_ns
            batch.cursor, batch.ends = self.marks.cursor, self.marks.ends
            batch.live, batch.cursor_serial = self.marks.live, self.marks.cursor_serial
            position.marks = self.marks
        return batch

    def _move_cursor(self, cursor: bytes) -> None:
        self.marks = self.marks._replace(cursor=cursor, cursor_serial=self.marks.cursor_serial + 1)

    def _place(self, distinct: list[str]) -> None:
        """Makes sure that these symbols are all in the table at once."""
        new = [symbol for symbol in distinct if symbol not in self._places]
        if len(self._table) + len(new) > TABLE_SYMBOLS:
            self._cut()
            self._table, self._places, new = [], {}, distinct
        self._places.update(zip(new, range(len(self._table), TABLE_SYMBOLS)))
        self._table += new
        assert len(self._places) == len(self._table) <= TABLE_SYMBOLS

    def _count_through(self, number: int) -> int:
        return bisect.bisect_right(self._pending, number, key=lambda pending: pending.last)

    def _make_room(self, quotes: int) -> None:
        if len(self._filling) + 4 * quotes > 4 * BATCH_QUOTES:
            self._cut()

    def _cut(self) -> None:
        if not self._filling:
            return
        symbols, times, bids, asks = (self._filling[column::4] for column in range(4))
        size = len(symbols)
        first, steps = self.twin.cut(size) if self.twin else (self.sent - size + 1, [])
        quotes = QuoteColumns(
            symbol=symbols,
            time_delta=list(map(operator.sub, times, [0, *times])),
            bid=bids,
            spread=list(map(operator.sub, asks, bids)),
            price_unit=1,
            number_step=steps,
        ).SerializeToString()
        table, marks = self._table, self.marks
        self._pending.append(_Pending(first, self.sent, table, len(table), marks.cursor,
                                      marks.cursor_serial, quotes))
        self._filling = []


def _define_symbols(position: Position, pending: _Pending) -> Batch:
    batch = Batch()
    if position.table is not pending.table:
        batch.forgets_symbols = position.symbols > 0
        position.table, position.symbols = pending.table, 0
    end = min(position.symbols + BATCH_SYMBOLS, pending.symbols)
    batch.new_symbols.extend(pending.table[position.symbols:end])
    position.symbols = end
    return batch
