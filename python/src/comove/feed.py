"""A feed line behind blocking calls."""

import asyncio
import operator
import os
import threading
import time
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import TypeVar

from comove.cluster import Cluster, as_cluster
from comove.error import Error
from comove.line import Line
from comove.outbox import BATCH_QUOTES, Price, Totals, check_time, to_nanos

_Value = TypeVar("_Value")


def _listed(column: Iterable[_Value]) -> list[_Value]:
    """An array's tolist() gives plain numbers, which are much faster than its own."""
    if isinstance(column, str):
        raise TypeError(f"a column has a value for each quote, and {column!r} is one value")
    return list(column.tolist() if hasattr(column, "tolist") else column)


class Feed:
    """One run of a feed line. Each quote is stored once, whichever gateways fail meanwhile.

        with Feed("cluster.toml", line="nyse") as feed:
            feed.send("BRK.B", bid=412.10, ask=412.14)

    A thread of its own sends, resends and heartbeats. Any thread may call it. Calls raise Error
    once the run is refused, or fenced by a newer one on the same line, or when they have waited
    `patience_s` with no acknowledgement.

    With `history`, the line starts with old quotes at full speed, and sends no heartbeat of its
    own until go_live().
    """

    def __init__(
        self,
        cluster: Cluster | str | os.PathLike[str],
        line: str = "default",
        *,
        history: bool = False,
        max_unacked: int = 1_000_000,
        patience_s: float = 120,
    ) -> None:
        cluster = as_cluster(cluster)
        if not cluster.gateways:
            raise Error("the cluster has no gateway")
        self._line = Line(cluster, line, history)
        self._outbox = self._line.outbox
        self._max_unacked = max_unacked
        self._patience_s = patience_s
        self._failure = ""
        self._loop = asyncio.new_event_loop()
        self._task = self._loop.create_task(self._line.run())
        self._thread = threading.Thread(target=self._run, name=f"comove {line}", daemon=True)
        self._thread.start()

    def send(
        self, symbol: str, bid: Price, ask: Price | None = None, *, time_ns: int | None = None
    ) -> None:
        """Queues a quote, stamped now unless `time_ns` is given. `ask` defaults to `bid`.

        Blocks only while `max_unacked` quotes are unacknowledged. A bad symbol, price or time
        raises ValueError or TypeError and leaves the feed as it was.
        """
        bid_nanos = to_nanos(bid)
        ask_nanos = bid_nanos if ask is None else to_nanos(ask)
        with self._line.changed:
            self._await_room()
            stamp = time.time_ns() if time_ns is None else operator.index(time_ns)
            if self._outbox.add(symbol, stamp, bid_nanos, ask_nanos):
                self._wake()

    def send_many(
        self,
        symbols: Iterable[str],
        bids: Iterable[Price],
        asks: Iterable[Price] | None = None,
        *,
        times_ns: Iterable[int] | None = None,
    ) -> None:
        """As send() for each row of these columns: lists, NumPy arrays or pandas series.

        It is several times faster. One bad value raises before any row is queued.
        """
        names = _listed(symbols)
        bid_nanos = list(map(to_nanos, _listed(bids)))
        ask_nanos = bid_nanos if asks is None else list(map(to_nanos, _listed(asks)))
        stamps = None if times_ns is None else list(map(operator.index, _listed(times_ns)))
        lengths = [len(names)] + [len(c) for c in (bid_nanos, ask_nanos, stamps) if c is not None]
        if len(set(lengths)) > 1:
            raise ValueError(f"the columns must be equally long, but have {lengths} values")
        if stamps:
            check_time(min(stamps))
            check_time(max(stamps))
        distinct = dict.fromkeys(names)
        with self._line.changed:
            self._require_open()
            self._outbox.define(distinct)
        # A batch at a time, so that the lock is never held for long.
        for first in range(0, len(names), BATCH_QUOTES):
            rows = slice(first, first + BATCH_QUOTES)
            batch = names[rows]
            with self._line.changed:
                self._await_room()
                times = stamps[rows] if stamps else [time.time_ns()] * len(batch)
                self._outbox.add_columns(batch, times, bid_nanos[rows], ask_nanos[rows])
                self._wake()

    def heartbeat(self, time_ns: int) -> None:
        """Says that no quote stamped earlier is to come. A live line does this by itself."""
        with self._line.changed:
            self._require_open()
            self._outbox.heartbeat_ns = max(self._outbox.heartbeat_ns, operator.index(time_ns))
            self._wake()

    def go_live(self) -> None:
        """Ends the history. Call it once the quotes sent have caught up with the wall clock."""
        with self._line.changed:
            self._line.live = True
            self._line.held_back = False

    def flush(self) -> Totals:
        """Waits until the line is open, and all that was sent is either durable or refused."""
        with self._line.changed:
            sent = self._outbox.sent
            self._wait(lambda: self._line.opened and self._outbox.receipt.through >= sent)
            return self._outbox.totals()

    def finish(self) -> Totals:
        """Ends the line cleanly, waits until that is durable, and closes the feed."""
        try:
            with self._line.changed:
                self._outbox.ending = True
                self._wake()
                self._wait(lambda: self._outbox.receipt.ended)
                return self._outbox.totals()
        finally:
            self.close()

    def close(self) -> None:
        """Drops what is unacknowledged. Without finish(), the line then counts as missing."""
        with self._line.changed:
            if not self._failure:
                self._loop.call_soon_threadsafe(self._task.cancel)
        self._thread.join()

    def totals(self) -> Totals:
        with self._line.changed:
            return self._outbox.totals()

    def __enter__(self) -> "Feed":
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        """Finishes, unless an exception is on its way out: then it only closes."""
        if kind is None:
            self.finish()
        else:
            self.close()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            try:
                runner.get_loop().run_until_complete(self._task)
            except (Exception, asyncio.CancelledError) as error:
                with self._line.changed:
                    self._failure = str(error) or "the feed is closed"
                    self._line.changed.notify_all()

    def _has_room(self) -> bool:
        return self._outbox.sent - self._outbox.receipt.through < self._max_unacked

    def _await_room(self) -> None:
        if not self._has_room():
            self._wait(self._has_room)
            self._line.held_back = True
        self._require_open()

    def _require_open(self) -> None:
        if self._failure or self._outbox.ending:
            raise Error(self._failure or "the line has ended")

    def _wake(self) -> None:
        if not self._failure:
            self._loop.call_soon_threadsafe(self._line.work.set)

    def _wait(self, done: Callable[[], bool]) -> None:
        while not done():
            if self._failure:
                raise Error(self._failure)
            if not self._line.changed.wait(self._patience_s):
                raise Error(f"no acknowledgement in {self._patience_s} s: {self._line.trouble}")
