"""The quotes of one run, from the caller's hands to their acknowledgement. No I/O."""

import bisect
import operator
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import NamedTuple

from comove.feed_pb2 import Batch, QuoteColumns, Receipt

Price = float | int | Decimal | str
"""Text and decimals are cut after nine places. A float stands for its shortest decimal form."""

BATCH_QUOTES = 10_000
BATCH_SYMBOLS = 10_000
MAX_SYMBOLS = 65_536
MAX_SYMBOL_BYTES = 64
LIMIT = 1 << 62
"""Bounds times and prices, so that their differences fit in 64 bits."""


@dataclass(frozen=True)
class Totals:
    sent: int
    acked: int
    """Durably stored."""
    refused: int


@dataclass
class Cursor:
    """What one connection has been sent."""

    through: int
    symbols: int = 0
    heartbeat_ns: int = 0
    ended: bool = False


class _Pending(NamedTuple):
    last: int
    batch: bytes


def to_nanos(price: Price) -> int:
    try:
        if isinstance(price, float) and abs(price) < 1e6:  # Here a float resolves a billionth.
            return round(price * 1e9)
        nanos = int(Decimal(str(price)).scaleb(9))
    except (ArithmeticError, ValueError):
        nanos = LIMIT
    if abs(nanos) >= LIMIT:
        raise ValueError(f"{price!r} is not a price; send 0 for a side that has none")
    return nanos


def check_time(time_ns: int) -> None:
    if not 0 <= time_ns < LIMIT:
        raise ValueError(f"time_ns is {time_ns}, but must be nanoseconds since 1970")


def _check_symbol(symbol: str, number: int) -> None:
    if not isinstance(symbol, str):
        raise TypeError(f"a symbol is text, not {symbol!r}")
    if not 0 < len(symbol.encode()) <= MAX_SYMBOL_BYTES or re.search("[\0-\x1f\x7f]", symbol):
        raise ValueError(f"{symbol!r} must be 1 to 64 bytes, with no control characters")
    if number == MAX_SYMBOLS:
        raise ValueError(f"{symbol!r} does not fit: a line has at most {MAX_SYMBOLS} symbols")


class Outbox:
    """Numbers quotes from 1, and keeps them in batches until a receipt covers them."""

    def __init__(self) -> None:
        self.sent = 0
        self.receipt = Receipt()
        self.ending = False
        self.heartbeat_ns = 0
        self._numbers: dict[str, int] = {}
        self._symbols: list[str] = []
        # Four numbers for each quote of the next batch: its symbol, time, bid and ask.
        self._filling: list[int] = []
        self._pending: list[_Pending] = []

    def totals(self) -> Totals:
        return Totals(self.sent, self.receipt.through - self.receipt.refused, self.receipt.refused)

    def add(self, symbol: str, time_ns: int, bid: int, ask: int) -> bool:
        """Returns whether the quote began a batch. Takes nothing if it raises."""
        check_time(time_ns)
        if symbol not in self._numbers:
            self.define([symbol])
        self._make_room(1)
        self._filling += self._numbers[symbol], time_ns, bid, ask
        self.sent += 1
        return len(self._filling) == 4

    def add_columns(
        self, symbols: Sequence[str], times_ns: list[int], bids: list[int], asks: list[int]
    ) -> None:
        """Takes up to BATCH_QUOTES quotes whose symbols are defined and whose times are checked."""
        numbers = [0] * (4 * len(symbols))
        numbers[0::4] = map(self._numbers.__getitem__, symbols)
        numbers[1::4], numbers[2::4], numbers[3::4] = times_ns, bids, asks
        self._make_room(len(symbols))
        self._filling += numbers
        self.sent += len(symbols)

    def define(self, symbols: Iterable[str]) -> None:
        """Numbers those of these distinct symbols that are new, or none if it raises."""
        new = [symbol for symbol in symbols if symbol not in self._numbers]
        for number, symbol in enumerate(new, len(self._symbols)):
            _check_symbol(symbol, number)
        for symbol in new:
            self._numbers[symbol] = len(self._symbols)
            self._symbols.append(symbol)

    def take_receipt(self, receipt: Receipt) -> None:
        self.receipt = receipt
        del self._pending[: self._count_through(receipt.through)]

    def next_batch(self, cursor: Cursor) -> Batch | None:
        """The connection's next batch, if any. A heartbeat and the end wait for all quotes."""
        # What an earlier connection sent may have been committed since this one opened.
        cursor.through = max(cursor.through, self.receipt.through)
        if cursor.symbols < len(self._symbols):
            symbols = self._symbols[cursor.symbols:cursor.symbols + BATCH_SYMBOLS]
            cursor.symbols += len(symbols)
            return Batch(first=cursor.through + 1, new_symbols=symbols)
        index = self._count_through(cursor.through)
        if index == len(self._pending) and self._filling:
            self._cut()
        if index < len(self._pending):
            cursor.through = self._pending[index].last
            batch: Batch = Batch.FromString(self._pending[index].batch)
        elif (cursor.heartbeat_ns, cursor.ended) != (self.heartbeat_ns, self.ending):
            batch = Batch(first=self.sent + 1)
        else:
            return None
        if cursor.through >= self.sent:
            batch.heartbeat_ns = cursor.heartbeat_ns = self.heartbeat_ns
            batch.ends = cursor.ended = self.ending
        return batch

    def _count_through(self, number: int) -> int:
        return bisect.bisect_right(self._pending, number, key=lambda pending: pending.last)

    def _make_room(self, quotes: int) -> None:
        if len(self._filling) + 4 * quotes > 4 * BATCH_QUOTES:
            self._cut()

    def _cut(self) -> None:
        symbols, times, bids, asks = (self._filling[column::4] for column in range(4))
        quotes = QuoteColumns(
            symbol=symbols,
            time_delta=list(map(operator.sub, times, [0, *times])),
            bid=bids,
            spread=list(map(operator.sub, asks, bids)),
            price_unit=1,
        )
        batch = Batch(first=self.sent - len(symbols) + 1, quotes=quotes)
        self._pending.append(_Pending(self.sent, batch.SerializeToString()))
        self._filling = []
