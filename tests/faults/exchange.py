"""A small market that reaches the cluster as a real one does, through our own clients.

The exchange stamps each quote, and appends it to its line's tape when that line's lag has passed.
A producer process relays each tape, with its place in the tape as the cursor. The tapes outlive the
producers, so the log must hold each of their rows once, whatever happened in between.
"""

import asyncio
import collections
import contextlib
import itertools
import math
import random
import time

from faults.comparisons import Tape, TapeComparison
from faults.line import SECOND

TICK_NS = 20_000_000
HISTORY_S = 40
JITTER_MS = 30
SECTORS, INSTRUMENTS_PER_LINE, QUOTES_PER_TICK = 4, 20, 4
SECTOR_SHARE = 0.8  # Of an instrument's variance. Each sector spans all the lines.
MOVE_PER_TICK = 1e-4


class Source:
    """One line's part of the exchange. Any thread may set the public attributes."""

    def __init__(self, line, lag_ms, file):
        self.line, self.file = line, file
        self.lag_ms = lag_ms
        self.silent = False
        self.symbols = [f"{line.upper()}{n}" for n in range(INSTRUMENTS_PER_LINE)]
        self.junk = 0  # This many new symbols are to get one quote each, half of them priced 0.
        self._dice = random.Random(line)
        self._own_moves = [0.0] * INSTRUMENTS_PER_LINE
        self._turns = itertools.cycle(range(INSTRUMENTS_PER_LINE))
        self._on_the_way = collections.deque()
        file.write_text("ts,symbol,bid,ask\n")

    def trade(self, tick_ns, sector_moves):
        rows = []
        for n in itertools.islice(self._turns, QUOTES_PER_TICK):
            variance = (1 - SECTOR_SHARE) * INSTRUMENTS_PER_LINE / QUOTES_PER_TICK
            self._own_moves[n] += self._dice.gauss(0, variance**0.5)
            move = self._own_moves[n] + sector_moves[n % SECTORS]
            bid = round(900 * math.exp(MOVE_PER_TICK * move), 2)
            rows.append(f"{tick_ns},{self.symbols[n]},{bid:g},{bid + 0.02:g}\n")
        if junk := self.junk:
            self.junk = 0
            burst = f"{self.line.upper()}.J{tick_ns // TICK_NS}"
            rows += [f"{tick_ns},{burst}.{n},{n % 2},{n % 2}\n" for n in range(junk)]
        if not self.silent:
            lag_ms = self.lag_ms + self._dice.uniform(0, JITTER_MS)
            self._on_the_way.append((tick_ns + lag_ms * 1e6, tick_ns, "".join(rows)))

    def deliver(self, now_ns):
        """Writes what has arrived, in order, and returns the timestamps of that."""
        arrived = []
        while self._on_the_way and self._on_the_way[0][0] <= now_ns:
            arrived.append(self._on_the_way.popleft())
        if arrived:
            with self.file.open("a") as tape:
                tape.write("".join(rows for _, _, rows in arrived))
        return [tick_ns for _, tick_ns, _ in arrived]


class Exchange:
    """A load, as in loads.py. `lags_ms` is by line.

    The `followed` lines are relayed by `comove feed --follow`, and the others by the Python client.
    """

    has_disorder = False

    def __init__(self, followed=(), **lags_ms):
        self._followed, self._lags_ms, self.lines = followed, lags_ms, list(lags_ms)
        self.lag_ms = max(lags_ms.values()) + JITTER_MS
        self.producers = {}  # By line, the process that is meant to be running.
        self._closes = False

    def start(self, recorder):
        self._recorder, self.live_from = recorder, int(time.time())
        self.sources = {
            line: Source(line, lag_ms, recorder.folder / f"tape-{line}.csv")
            for line, lag_ms in self._lags_ms.items()
        }
        self._trading = recorder.run(self._trade())
        for line in self.lines:
            self.start_producer(line, history=True)

    async def _trade(self):
        dice, sector_moves = random.Random(1), [0.0] * SECTORS
        tick_ns = (self.live_from - HISTORY_S) * SECOND + TICK_NS // 3
        while not self._closes:
            while tick_ns <= time.time_ns():
                sector_moves = [move + dice.gauss(0, SECTOR_SHARE**0.5) for move in sector_moves]
                for source in self.sources.values():
                    source.trade(tick_ns, sector_moves)
                tick_ns += TICK_NS
            for line, source in self.sources.items():
                if stamps := source.deliver(time.time_ns()):
                    # No check reads this. It tells a stalled exchange from a fault of the cluster.
                    self._recorder.note("taped", line=line, first_ns=stamps[0], last_ns=stamps[-1])
            await asyncio.sleep(0.005)

    def start_producer(self, line, history=False):
        tape, recorder = self.sources[line].file, self._recorder
        self.producers[line] = (
            recorder.launch("feed", tape, "--follow", "--line", line) if line in self._followed
            else recorder.launch_python("produce", line, tape, "history" if history else "live")
        )

    def kill_producer(self, line):
        process = self.producers.pop(line)
        assert process.poll() is None, f"the producer of {line} gave up"
        process.kill()
        process.wait()

    def has_given_up(self):
        return any(process.poll() is not None for process in self.producers.values())

    def stop(self):
        self._closes = True
        self._trading.result(60)
        for process in self.producers.values():
            process.terminate()
        failed = {line for line, process in self.producers.items() if process.wait(180)}
        tapes = self._tapes().values()
        return None if failed.difference(self._followed) else {
            "sent": sum(len(tape.rows) for tape in tapes),
            "acked": sum(len(tape.rows) for tape in tapes if tape.is_exact),
        }

    def _tapes(self):
        """`comove feed` stops when it is interrupted, without reading to the end."""
        return {
            line: Tape(source.file.read_bytes().splitlines()[1:], line not in self._followed)
            for line, source in self.sources.items()
        }

    def comparison(self, _):
        return contextlib.nullcontext(TapeComparison(self._tapes()))
