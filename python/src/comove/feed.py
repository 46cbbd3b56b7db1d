"""A feed line behind blocking calls."""

import asyncio
import contextlib
import functools
import operator
import os
import re
import threading
from collections.abc import Callable, Iterable, Sized
from types import TracebackType

from comove.clock import steady_now
from comove.cluster import Cluster, as_cluster
from comove.error import Error
from comove.feed_pb2 import PRICES_ADJUSTED, PRICES_TRADED
from comove.late_history import require_versions
from comove.line import Line, Phase
from comove.loop import Loop
from comove.outbox import BATCH_QUOTES, MAX_BATCH_QUOTES, Totals
from comove.publishers import AwaitedResults
from comove.pulse import Basis
from comove.values import Cursor, Price, listed, to_cursor, to_nanos, to_prices, to_time

CLOCK_PATIENCE_S = 1.0
"""How long a feed waits for the cluster's time, before it stamps by this machine's."""
_PRICE_KINDS = {"traded": PRICES_TRADED, "adjusted": PRICES_ADJUSTED}
_PRICES_NOTE = re.compile(rb"\nprices (traded|adjusted)")
"""As the comove program writes it in a line's cursor."""
_running: set[Line] = set()
"""The lines of this process's feeds."""


def _check_columns(columns: list[Sized | None], times_ns: list[int] | None, cursor: bytes) -> None:
    lengths = [len(column) for column in (*columns, times_ns) if column is not None]
    if len(set(lengths)) > 1:
        raise ValueError(f"the columns must be equally long, but have {lengths} values")
    if times_ns:
        to_time(min(times_ns))
        to_time(max(times_ns))
    if cursor and lengths[0] > MAX_BATCH_QUOTES:
        raise ValueError(f"a cursor covers {lengths[0]} quotes, but the limit is "
                         f"{MAX_BATCH_QUOTES}: send fewer, each with its cursor")


class Feed:
    """One run of a feed line. Each quote is stored once, whichever gateways fail meanwhile.

        with Feed("cluster.toml", line="nyse") as feed:
            feed.send("BRK.B", bid=412.10, ask=412.14)

    A thread of its own sends and resends, and lets windows close while the caller is quiet. Any
    thread may call the feed. Calls raise Error once the run is refused, or fenced by a newer one on
    the same line, or when they have waited `patience_s` with no acknowledgement.

    With `history`, the line starts with old quotes at full speed, and says nothing by itself until
    go_live(). `every_version` is history of which every version gets a result, so the cluster takes
    it only as fast as it computes those.

    With `twin`, the producer shares the line with all others that give that name, such as the
    trading day. Twins give each quote the same `number`, time and prices, and the first is stored.
    """

    def __init__(
        self,
        cluster: Cluster | str | os.PathLike[str],
        line: str = "default",
        *,
        history: bool = False,
        every_version: bool = False,
        twin: str = "",
        max_unacked: int = 1_000_000,
        patience_s: float = 120,
    ) -> None:
        whole = as_cluster(cluster)
        cluster = whole.for_line(line)
        if not cluster.gateways:
            raise Error("the cluster has no gateway")
        self._line = Line(cluster, line, history or every_version, every_version, twin)
        self._place: dict[str, object] = {"cluster": whole.file, "line": line}
        self._inbox, self._outbox = self._line.inbox, self._line.outbox
        self._callers = threading.RLock()
        self._process = os.getpid()
        self._max_unacked = max_unacked
        self._patience_s = min(patience_s, threading.TIMEOUT_MAX)
        self._failure = ""
        self._is_refused = False
        self._clock_wait = (0, steady_now() + CLOCK_PATIENCE_S)  # After so many answers; its end.
        self._prices: str | None = None
        self._lone_cursor = [0]  # Gets the serial of the last that came without quotes.
        self._whole = whole
        self._awaited = AwaitedResults(whole) if every_version else None
        self._loop = Loop()
        self._task = self._loop.create_task(self._line.run())
        self._thread = threading.Thread(target=self._run, name=f"comove {line}", daemon=True)
        _running.add(self._line)
        self._thread.start()

    def stored_cursor(self) -> bytes:
        """Waits until the line is open, and returns the last cursor that an earlier run stored, or
        b"". A producer that continues its source from there leaves no gap and repeats nothing."""
        self._wait(lambda: self._line.stored_cursor is not None)
        cursor = self._line.stored_cursor or b""
        return b"" if _PRICES_NOTE.fullmatch(cursor) else cursor

    def stored_number(self) -> int:
        """Waits until the line is open, and returns the last number that twins had stored by then,
        or 0. A twin need not send those again."""
        self.stored_cursor()
        return self._line.stored_number

    def resume(self) -> int:
        """As stored_number(), with a promise: the first quote sent will be the source's very next
        after that number, so the numbers in between are no hole."""
        number = self.stored_number()
        if twin := self._outbox.twin:
            with self._lock():
                self._put(functools.partial(twin.resume_after, number))
        return number

    def note_gap(self) -> None:
        """For a twin that has missed a part of its source: there may be quotes before the next that
        it sends. The line waits a little for another twin to bring them."""
        with self._lock():
            self._put(self._outbox.note_gap)

    def now_ns(self) -> int:
        """The cluster's time. At first, and after a step of this machine's clock, it waits up to a
        second for a leader to tell it."""
        now_ns, is_known = self._line.read_clock()
        if is_known:
            return now_ns
        if (answers := self._line.clock.answers) != self._clock_wait[0]:
            self._clock_wait = answers, steady_now() + CLOCK_PATIENCE_S
        while True:
            bell = self._inbox.bell()
            now_ns, is_known = self._line.read_clock()
            if is_known or self._failure or (left_s := self._clock_wait[1] - steady_now()) <= 0:
                return now_ns
            bell.acquire(timeout=left_s)

    def step_s(self) -> int:
        """Waits until the line is open, and returns the cluster's step."""
        self.stored_cursor()
        return self._outbox.receipt.step_s

    def reading_flags(self) -> dict[str, object]:
        """The cluster's settings that decide how quotes are read, as the program's flags."""
        flags: dict[str, object] = {"step": self.step_s()}
        if head := self._line.head:
            known = head.settings
            flags |= {"max_gap": known.max_gap, "max_spread": known.max_spread_e4 / 10_000}
        return flags

    def place_flags(self) -> dict[str, object]:
        """The cluster's file and the line, as the program's flags."""
        return self._place

    def join_prices(self, kind: str, may_note: bool) -> str:
        """Returns the line's kind of prices, "traded" or "adjusted". If it has none, it gets this
        one. For a log in format 7, which keeps no kind, that is also noted in an unused cursor."""
        def state() -> None:
            self._outbox.prices = _PRICE_KINDS[self._prices or kind]
            if may_note and not stored and self._prices == kind and not self._outbox.marks.cursor:
                self._outbox.add_columns([], [], [], [], f"\nprices {kind}".encode())

        self.stored_cursor()
        stored = self._line.stored_cursor or b""
        with self._lock():
            self._require_open()
            if not self._prices:
                noted = _PRICES_NOTE.search(stored)
                names = {number: name for name, number in _PRICE_KINDS.items()}
                self._prices = names.get(self._line.first_receipt.floor.prices,
                                         noted[1].decode() if noted else kind)
                self._put(state)
            return self._prices

    def send(
        self,
        symbol: str,
        bid: Price,
        ask: Price | None = None,
        *,
        time_ns: int | None = None,
        number: int | None = None,
        cursor: Cursor | None = None,
    ) -> None:
        """Queues a quote. `time_ns` defaults to the cluster's time, and `ask` to `bid`.

        A twin gives the source's `number`, which rises from 1 and may leave gaps.
        `cursor` says where the source stands after this quote, and is stored with it or not at all.
        Blocks only while `max_unacked` quotes are unacknowledged. A bad symbol, price or time
        raises ValueError or TypeError and leaves the feed as it was.
        """
        bid_nanos = to_nanos(bid)
        ask_nanos = bid_nanos if ask is None else to_nanos(ask)
        given = None if time_ns is None else to_time(time_ns)
        place = b"" if cursor is None else to_cursor(cursor)
        numbers = None if number is None else [operator.index(number)]
        self._wait(self._has_room)
        with self._callers:
            self._require_open()
            self._outbox.check_symbols((symbol,))
            self._check_numbers(numbers, given is not None)
            stamp = given or self.now_ns()

            def take() -> None:
                taken = given or max(stamp, self._line.vouched_ns)
                self._outbox.add(symbol, taken, bid_nanos, ask_nanos, place)
                self._note_quotes([given] if given else None, numbers)

            self._put(take, 1, numbers)

    def send_many(
        self,
        symbols: Iterable[str],
        bids: Iterable[Price],
        asks: Iterable[Price] | None = None,
        *,
        times_ns: Iterable[int] | None = None,
        numbers: Iterable[int] | None = None,
        cursor: Cursor | None = None,
    ) -> None:
        """As send() for each row of these columns: lists, NumPy arrays or pandas series.

        It is several times faster. One bad value raises before any row is queued. A cursor covers
        all the rows, of which there may then be 65,536 at most, or none.
        """
        # Quotes that are yet to be stamped cannot be older than a heartbeat that goes meanwhile.
        is_by_clock = times_ns is None and self._line.pulse.basis is Basis.CLOCK
        with contextlib.nullcontext() if is_by_clock else self.holding_quotes():
            names = listed(symbols)
            bid_nanos = to_prices(bids)
            ask_nanos = bid_nanos if asks is None else to_prices(asks)
            stamps = None if times_ns is None else list(map(operator.index, listed(times_ns)))
            own = None if numbers is None else list(map(operator.index, listed(numbers)))
            self.send_billionths(names, bid_nanos, ask_nanos, stamps, cursor, own)

    def send_billionths(
        self,
        names: list[str],
        bids: list[int],
        asks: list[int],
        stamps: list[int] | None,
        cursor: Cursor | None,
        numbers: list[int] | None = None,
    ) -> None:
        """The rest of send_many(), for callers in this package whose prices are already exact."""
        place = b"" if cursor is None else to_cursor(cursor)
        _check_columns([names, bids, asks, numbers], stamps, place)
        distinct = dict.fromkeys(names)
        with self._lock():
            self._require_open()
            self._outbox.check_symbols(distinct)
            if names:
                self._check_numbers(numbers, stamps is not None)
        # A batch at a time, so that the lock is never held for long.
        size = MAX_BATCH_QUOTES if place else BATCH_QUOTES
        for first in range(0, max(len(names), bool(place)), size):
            rows = slice(first, first + size)
            times = None if stamps is None else stamps[rows]
            own = None if numbers is None else numbers[rows]
            self._add_batch(names[rows], times, bids[rows], asks[rows], place, own)

    def heartbeat(self, time_ns: int) -> None:
        """Vouches that no quote stamped earlier is to come, so windows up to it close at once."""
        time_ns = to_time(time_ns)
        with self._lock():
            self._require_open()
            self._put(functools.partial(self._take_heartbeat, time_ns))
            self._call_soon(self._line.urgent.set)

    def go_live(self) -> None:
        """Ends the history. Call it once the quotes sent have caught up with their source."""
        with self._lock():
            if self._line.phase is Phase.HISTORY:
                self._put(self._take_live)

    def flush(self) -> Totals:
        """Waits until the line is open, and all that was sent is either durable or refused."""
        sent, cursor = self.totals().sent, self._lone_cursor
        self.stored_cursor()
        self._wait(lambda: self._outbox.receipt.through >= sent)
        if self._line.first_receipt.HasField("owed"):  # Earlier releases confirm no such cursor.
            self._wait(lambda: self._outbox.receipt.ended
                       or bool(cursor) and self._line.settled_cursor >= cursor[0])
        if self._is_refused and not self._outbox.receipt.ended:
            raise Error(self._failure)  # A restore may have taken back what was acknowledged.
        return self.totals()

    def finish(self) -> Totals:
        """Ends the line cleanly, waits until that is durable, and closes the feed. With
        `every_version` it then waits for the results, so that they can be fetched at once."""
        try:
            with self._lock():
                self._line.phase = Phase.ENDING
                self._put(self._take_end)
            self._wait(lambda: self._outbox.receipt.ended)
        finally:
            self.close()
        if self._awaited:
            if not self._outbox.sent and (floor_ns := self._line.first_receipt.floor.time_ns):
                # An earlier run may have been killed while it waited here.
                self._awaited.note([floor_ns], False, self._outbox.receipt.step_s)
            self._awaited.wait(self._outbox.receipt.step_s)
            if self._outbox.receipt.late:
                require_versions(self._whole, self._awaited.history())
        return self.totals()

    def close(self) -> None:
        """Drops what is unacknowledged. Without finish(), the line then counts as missing."""
        if os.getpid() != self._process:
            return
        self._call_soon(self._task.cancel)
        self._thread.join()

    def totals(self) -> Totals:
        with self._lock():
            receipt = self._outbox.receipt
            sent, _ = self._inbox.reached()
            return Totals(sent, receipt.through - receipt.refused, receipt.refused)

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
                self._failure = str(error) or "the feed is closed"
                self._is_refused = isinstance(error, Error)
                self._inbox.ring()
            finally:
                _running.discard(self._line)

    def _check_numbers(self, numbers: list[int] | None, has_times: bool) -> None:
        if self._outbox.twin:
            if numbers is None or not has_times:
                raise ValueError("a twin gives each quote its source's number and time")
            self._outbox.twin.check(numbers, self._inbox.reached()[1])
        elif numbers is not None:
            raise ValueError("only a twin numbers its quotes: give the feed a `twin` name")

    def _add_batch(
        self,
        symbols: list[str],
        times_ns: list[int] | None,
        bids: list[int],
        asks: list[int],
        cursor: bytes,
        numbers: list[int] | None,
    ) -> None:
        self._wait(self._has_room)
        with self._callers:
            self._require_open()
            if numbers:
                self._check_numbers(numbers, True)  # Another thread may have sent meanwhile.
            stamp = 0 if times_ns or not symbols else self.now_ns()

            def take() -> None:
                # The line may have vouched for its clock while this call was on its way.
                stamps = times_ns or [max(stamp, self._line.vouched_ns)] * len(symbols)
                self._outbox.add_columns(symbols, stamps, bids, asks, cursor)
                serial.append(self._outbox.marks.cursor_serial)
                if symbols:
                    self._note_quotes(times_ns, numbers)

            serial: list[int] = []
            self._put(take, len(symbols), numbers)
            if not symbols:
                self._lone_cursor = serial

    def holding_quotes(self) -> contextlib.AbstractContextManager[bool]:
        """Meanwhile the line neither says that it is idle nor vouches for its clock."""
        return self._inbox.hold()

    def may_await_its_caller(self) -> bool:
        """Whether the cluster may hold its history for a line that the same thread sends next."""
        return self._line.phase is Phase.HISTORY and len(_running) > 1

    def _require_own_process(self) -> None:
        if os.getpid() != self._process:
            raise Error("this Feed belongs to the process that made it: after a fork, make another")

    def _lock(self) -> contextlib.AbstractContextManager[bool]:
        """A fork copies the lock as it stands, and not the thread that would release it."""
        self._require_own_process()
        return self._callers

    def _has_room(self) -> bool:
        sent, _ = self._inbox.reached()
        return sent - self._outbox.receipt.through < self._max_unacked

    def _require_open(self) -> None:
        if self._failure or self._line.phase is Phase.ENDING:
            raise Error(self._failure or "the line has ended")

    def _put(
        self, call: Callable[[], None], quotes: int = 0, numbers: list[int] | None = None
    ) -> None:
        self._inbox.put(call, quotes, numbers[-1] if numbers else 0)
        if len(self._inbox) == 1:
            self._call_soon(self._line.work.set)
        if quotes and self._failure and self._inbox:  # A signal handler may have closed the feed.
            raise Error(self._failure)

    def _call_soon(self, call: Callable[[], object]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed, and `_failure` says why.
            self._loop.call_soon_threadsafe(call)

    def _wait(self, done: Callable[[], bool]) -> None:
        """A caller that waits here is not reading its source, where quotes may be piling up."""
        self._require_own_process()
        while not done():
            bell, failure = self._inbox.bell(), self._failure
            if done():
                return
            if failure:
                raise Error(failure)
            with self._inbox.hold():
                has_rung = bell.acquire(timeout=max(self._patience_s, 0))
                self._line.pulse.note_held(steady_now())
            if not has_rung:
                raise Error(f"no acknowledgement in {self._patience_s} s: {self._line.trouble}")

    # The rest run on the feed's thread.

    def _note_quotes(self, given_ns: list[int] | None, numbers: list[int] | None) -> None:
        if self._outbox.twin and numbers:
            self._outbox.twin.add(numbers)
        self._line.pulse.note_quotes(steady_now(), Basis.SOURCE if given_ns else Basis.CLOCK)
        if self._awaited and given_ns:
            self._awaited.note(given_ns, not self._outbox.marks.live, self._outbox.receipt.step_s)

    def _take_heartbeat(self, time_ns: int) -> None:
        self._outbox.marks = self._outbox.marks._replace(heartbeat_ns=time_ns)

    def _take_live(self) -> None:
        if not self._outbox.marks.live:
            self._line.phase = max(self._line.phase, Phase.LIVE)
            self._outbox.marks = self._outbox.marks._replace(live=True)
            self._line.pulse.basis = Basis.UNKNOWN

    def _take_end(self) -> None:
        self._outbox.marks = self._outbox.marks._replace(ends=True)
