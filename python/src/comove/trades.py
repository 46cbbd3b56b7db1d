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

    def follow(self, publishers: Publishers, trades: Iterable[tuple[str, str, float]]) -> int:
        waiting, refused = _Waiting(trades), 0
        try:
            while values := list(waiting.take().items()):
                for start in range(0, len(values), BATCH_SIZE):
                    refused += self._insist(publishers, values[start:start + BATCH_SIZE])
        finally:
            waiting.stop()
        return refused

    def _insist(self, publishers: Publishers, batch: list[tuple[tuple[str, str], float]]) -> int:
        """Returns how many are refused."""
        books: dict[str, dict[str, float]] = {}
        for (book, symbol), value in batch:
            books.setdefault(book, {})[symbol] = value
        refused = 0
        while books:
            try:
                self.send(publishers, books)
                break
            except Error as error:
                if isinstance(error, Refused) and error.book:
                    refused += len(books.pop(error.book))
                    warnings.warn(f"left out trades in {error.book}: {error}", stacklevel=2)
                elif (isinstance(error, Refused) and not error.may_pass
                      and error.cause != "overtaken"):
                    raise
                else:
                    warnings.warn(f"trades are waiting: {error}", stacklevel=2)
                    time.sleep(1)
        return refused


class _Waiting:
    """Draws from the trades in a thread of its own, and keeps each position's newest value."""

    def __init__(self, trades: Iterable[tuple[str, str, float]]) -> None:
        self._values: dict[tuple[str, str], float] = {}
        self._changed = threading.Condition()
        self._is_over = False
        self._failure: BaseException | None = None
        threading.Thread(target=self._draw, args=(trades,), daemon=True).start()

    def _draw(self, trades: Iterable[tuple[str, str, float]]) -> None:
        try:
            for book, symbol, value in trades:
                number = checked({symbol: value})[symbol]
                with self._changed:
                    self._changed.wait_for(
                        lambda: len(self._values) < MOST_WAITING or self._is_over)
                    if self._is_over:
                        return
                    self._values[book, symbol] = number
                    self._changed.notify_all()
        except BaseException as failure:  # noqa: BLE001 - take() raises it in the caller's thread.
            self._failure = failure
        finally:
            self.stop()

    def take(self) -> dict[tuple[str, str], float]:
        """Empty at the end. If the trades have ended with an exception, it then raises that."""
        with self._changed:
            self._changed.wait_for(lambda: self._values or self._is_over)
            values, self._values = self._values, {}
            self._changed.notify_all()
        if not values and self._failure:
            raise self._failure
        return values

    def stop(self) -> None:
        with self._changed:
            self._is_over = True
            self._changed.notify_all()
