"""Batches of trades, which reach their books in order."""

import os
import secrets
import threading
import time
import warnings
from collections.abc import Iterable
from dataclasses import dataclass

from comove.error import Error, Refused
from comove.positions import checked
from comove.publishers import Publishers

BATCH_SIZE = 1000
"""So many fit in a request, however long their names."""
MOST_WAITING = 1_000_000

_Trade = tuple[str, str, float]
_Newest = dict[tuple[str, str], float]
"""Values by book and symbol, in the order of their last trades."""


@dataclass(frozen=True)
class Traded:
    revision: int
    """Of each book in the batch."""
    first_version: int
    """The first that it counts for."""


class Stream:
    """Numbers its batches, so that a late copy of one cannot undo a later one."""

    def __init__(self) -> None:
        self._name = secrets.token_hex(12)
        self._sequence = 0

    def send(self, publishers: Publishers, books: dict[str, dict[str, float]]) -> Traded:
        self._sequence += 1
        # A forked process has a copy of this object.
        place = {"stream": f"{self._name}-{os.getpid()}", "sequence": self._sequence}
        answer = publishers.patch("books", {"books": books} | place)
        return Traded(answer["revision"], answer["first_version"])

    def follow(self, publishers: Publishers, trades: Iterable[_Trade]) -> int:
        waiting, refused = _Waiting(trades), 0
        try:
            while (taken := waiting.take()) is not None:
                newest, faults = taken
                for fault in faults:
                    warnings.warn(fault, stacklevel=3)
                refused += len(faults)
                positions = [(*position, value) for position, value in newest.items()]
                for start in range(0, len(positions), BATCH_SIZE):
                    refused += self._send_or_name(publishers, positions[start:start + BATCH_SIZE])
        finally:
            waiting.stop()
        return refused

    def _send_or_name(self, publishers: Publishers, batch: list[_Trade]) -> int:
        """Returns how many are refused."""
        refused = 0
        while batch:
            books: dict[str, dict[str, float]] = {}
            for book, symbol, value in batch:
                books.setdefault(book, {})[symbol] = value
            try:
                self._insist(publishers, books)
                break
            except Refused as refusal:
                is_of_some = refusal.status in ((400, 413, 429) if refusal.book else (400, 413))
                if refusal.book and not is_of_some:
                    refused += len(books[refusal.book])
                    batch = [trade for trade in batch if trade[0] != refusal.book]
                    warnings.warn(f"left out trades in {refusal.book}: {refusal}", stacklevel=2)
                elif not is_of_some:
                    raise
                elif len(batch) == 1:
                    warnings.warn(f"left out {batch[0]}: {refusal}", stacklevel=2)
                    return refused + 1
                else:  # One is bad, or two do not go together, as two spellings of a symbol do not.
                    halves = batch[:len(batch) // 2], batch[len(batch) // 2:]
                    return refused + sum(self._send_or_name(publishers, half) for half in halves)
        return refused

    def _insist(self, publishers: Publishers, books: dict[str, dict[str, float]]) -> Traded:
        """Waits out an outage."""
        while True:
            try:
                return self.send(publishers, books)
            except Error as error:
                if isinstance(error, Refused) and (
                        error.book or not (error.may_pass or error.cause == "overtaken")):
                    raise
                warnings.warn(f"trades are waiting: {error}", stacklevel=2)
                time.sleep(1)


class _Waiting:
    """Draws from the trades in a thread of its own, and keeps each position's newest value."""

    def __init__(self, trades: Iterable[_Trade]) -> None:
        self._values: _Newest = {}
        self._faults: list[str] = []
        self._changed = threading.Condition()
        self._is_over = False
        self._failure: BaseException | None = None
        threading.Thread(target=self._draw, args=(trades,), daemon=True).start()

    def _draw(self, trades: Iterable[_Trade]) -> None:
        try:
            for trade in trades:
                with self._changed:
                    self._changed.wait_for(lambda: self._is_over or MOST_WAITING > (
                        len(self._values) + len(self._faults)))
                    if self._is_over:
                        return
                    self._add(trade)
                    self._changed.notify_all()
        except BaseException as failure:  # noqa: BLE001 - take() raises it in the caller's thread.
            self._failure = failure
        finally:
            self.stop()

    def _add(self, trade: _Trade) -> None:
        try:
            book, symbol, value = trade
            if not isinstance(book, str) or not book:
                raise ValueError(f"{book!r} is no name of a book")
            number = checked({symbol: value})[symbol]
        except (TypeError, ValueError, OverflowError) as fault:
            self._faults.append(f"left out {trade!r}: {fault}")
        else:
            self._values.pop((book, symbol), None)
            self._values[book, symbol] = number

    def take(self) -> tuple[_Newest, list[str]] | None:
        """The values, and what was wrong with other trades. None at the end. If the trades have
        ended with an exception, it then raises that."""
        with self._changed:
            self._changed.wait_for(lambda: self._values or self._faults or self._is_over)
            taken, self._values, self._faults = (self._values, self._faults), {}, []
            self._changed.notify_all()
        if any(taken):
            return taken
        if self._failure:
            raise self._failure
        return None

    def stop(self) -> None:
        with self._changed:
            self._is_over = True
            self._changed.notify_all()
